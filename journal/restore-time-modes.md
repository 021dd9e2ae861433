# Three modes of mtimes, each with a contract

**Problem.** [One heuristic](restore-mtimes.md) chose the mtimes of every restore, and warned in five cases in which a build could then be stale. A script reads no warning, so each was a wrong result under default settings.

**Decision.** `--mtimes=now` and `--mtimes=stored` state only what a restore controls, so they always hold. The heuristic stays as the default, and fails where it used to warn that it had lost the order.

| Case that warned | Now, by default |
|---|---|
| [Too many newer files](bugs/restore-stale-in-large-mount.md) | Up to 1 GiB of copies, then `limit_exceeded` |
| [An excluded output that checkpoints hold](bugs/fork-of-restore-stale.md) | `failed_precondition` |
| A newer file that is immutable | `failed_precondition` |
| A large directory that was renamed back with its old mtimes | It is grafted, and the renamed one deleted. An earlier measurement gave 27 s for that on 270,000 files, against 0.08 s for the rename, which only `stored` now uses |
| [An excluded input](bugs/restore-excluded-input.md), [an external symlink](bugs/restore-external-symlink-stale.md) | Still a warning. Nearly every mount with an excluded directory meets the first, so a rejection would end the default |

**Files that git tracks are exempt from the limit.** On a trunk that has been followed for days, the files of later commits exceed any limit for nearly every source, so each rollback of an agent's edit would fail.
The mtime of a tracked file says when it was imported, and not what it was built from, and `git checkout` gives it a new one too. So beyond 64 MiB such a file gets that result, with a warning.
The price is a generated file that is committed: if it was stale against a later commit, it can look fresh.

| Way to know such a file | Verdict |
|---|---|
| It equals the base's | The base can be a checkpoint with outputs |
| A source's suffix | Any name can be generated |
| The target's index lists it (chosen) | One scan of the index, only beyond the limit |

**What else this needed.**

- `stored` must undo the live mtimes of earlier restores, or a file that one of them touched would stay newer than its outputs. It searches the layer's directories and the grafts, in which alone such files can be.
- The catalog records that a restore was `now`, so that a later mount's replay touches no other file either. A restore with `stored` needs no replay.
- The mount's record did not say whether its intent was a restore or an advance. After a crash a restore was therefore finished as an advance, and lost the order with no warning. The mode is now in the record; `TestRestoreKeepsTheOrderOfMtimesAfterACrash` shows it.
- The search below build files, for mounts that were too large, kept a part of the order that no contract could state. It is gone for restores.
- `--discard-excluded` deletes after the commit, because nothing could undo it. Its first version deleted every path that `status` lists, and a model tester lost the saved files below a directory after a `chmod` of it. Each path now gets the target's version, in place, because a checkpoint saves the deletion of an excluded entry. A failure of that step is a warning, since the restore has happened.

A model tester found that `--discard-excluded` left empty the directories that an earlier restore had kept for excluded files. It now removes each empty directory above a discarded path that the target lacks.
`TestDiscardOfExcludedFilesRemovesTheDirectoriesThatWereKeptForThem` failed before that.
