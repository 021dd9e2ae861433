# A git that ran between the daemon's death in a restore and the rollback could break the mount's repository

**Status:** fixed, except for some commands in a linked worktree. The checkpoint before the restore always has the repository whole.

**How it shows.** The restore adds a pack, and the worker dies. The kernel ends [the hold on git](restore-beside-running-git.md), and `git repack -d` deletes the loose objects that the pack has too. The rollback then removes the pack.

**Cause.** Only git's three lock files outlasted the daemon, and no deletion of objects takes one. They were also deleted before the exchange was synced and recorded, so a death in that time left no lock at all. A bare repository never had them.

**Fix.** Each repository that the exchange edits gets a dangling symlink `commondir`, on which git stops. It goes, with the other locks, only after the commit is recorded or undone. No capture saves it, so no rescue does.
This option had been rejected because every reader would fail. But git opens `HEAD` first, and waits there while the daemon lives.

That missed a reader which has opened `HEAD` just before the hold: a restore does not wait for readers, and git looks for `commondir` several times in its setup. Beside three loops of `git log`, at a load of over 200, 700 restores made 4 of them fail.
A restore now waits until each reader has ended, is held, or is 1 s old. With each such lookup delayed by 50 ms under `strace`, 40 restores failed 30 of 167 commands before, and 0 of 153 after.
An older reader that reads its first ref during the exchange, as an idle `cat-file --batch` may, can still fail. It changes nothing.

| Option | Why not |
|---|---|
| The supervisor keeps the fanotify group | It covers neither the supervisor's death nor a reboot, and the next worker would have to take over its events |
| The rollback puts back the objects that are missing | After `git repack -a -d` those are all packs of the base, which may not fit in the layer |
| An invalid line in `config` | It stops a linked worktree too. But the restore verifies and may exchange that file, and a rescue would have to edit it |
| Replace each linked worktree's own `commondir` | Not built. Checkpoints hold that file, so every capture and rescue would have to put its content back, and a mistake there would break a saved repository and not only a mount |

**What remains.** A git in a linked worktree reads its own `commondir`. I expected all of its commands to pass, and the first test, with `git repack -d`, did not fail: a command that lists every worktree reads the symlink too.
On ext4 with such a symlink, git 2.39.5 and 2.56.0 agree:

| In a linked worktree | Commands |
|---|---|
| Stop | `gc`, `prune`, `repack -d`, `repack -a -d` |
| Run, and delete loose objects | `prune-packed`, `repack -d --geometric=2`, `maintenance run --task=loose-objects` |
| Run, and can name an object that the rollback removes | `commit`, `tag` |

**Tests.** `TestAcquireWaitsForTheStartupOfAReader`, `TestRepackAfterACrashInARestoreLeavesTheRepositoryWhole` and `TestCrashAfterTheCommitOfARestoreLeavesNoLock`. `TestPruneInALinkedWorktreeAfterACrashInARestoreLeavesTheRepositoryWhole` is expected to fail.
