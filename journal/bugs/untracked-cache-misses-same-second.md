# Without the fsmonitor, `git status` could list the wrong untracked files of a directory that changed twice in one second

A model developer found it by repeating `TestMountAgreesWithAPlainClone` at a load of about 300. After `git stash` had replaced the file `a/a` by a directory, `git -c core.fsmonitor=false status` still printed `?? a/a` in the mount.

**Cause.** A mount turns on git's untracked cache, which a plain clone lacks. Without a reply from the hook, git validates a cached listing by the directory's stat data, in whole seconds.
It distrusts a listing that is as new as the index, but a command that lists nothing can rewrite the index in a later second. The stale listing then looks valid.
The same steps on ext4, with `core.untrackedCache=true` and no Tine, gave the same line with git 2.39.5 and with the newest release. So the fault is git's, and Tine's settings expose it.
The test failed so in two of the first three runs of its package under that load. A repetition that logged times confirmed the cause: the directory changed at 0.781 s, was listed by 0.900 s, changed again at 0.9996 s, and the index was rewritten at 1.025 s.

It needs `core.fsmonitor=false`, or a hook that gets no reply. With a reply, git lists each changed directory again. No stored data is affected.

## Attempts that were withdrawn

They were timed in three forks each of 60,000 files in 20,000 directories, on a loaded machine.

| Attempt | Result |
|---|---|
| Turn the untracked cache off | It ended the wrong listing, with `core.fsmonitor=false` and with a failing hook. But a fork's first ordinary status took 0.5 to 3.7 s instead of 0.08 to 0.17 s, and five tests of what a status examines failed. The setting is in the snapshot, so it also changes an import's digest, and helps no existing workspace |
| Discard the cache when a git with `-c core.fsmonitor=false` starts | It ended the wrong listing for that option, but not with a failing hook. Each such command copied the index, and a repeated status took 0.41 to 0.52 s instead of 0.22 to 0.41 s. It was dropped as half a fix |

## The fix

git validates by stat data in three cases, and each has its remedy.

| Case | Remedy |
|---|---|
| The job has turned the hook off, or replaced it | The cache stores nanoseconds, which git does not compare. When such a git starts, the daemon compares them for the directories that the layer has changed, and zeroes the stat data of those that differ only there. It copies the index only if it finds one, and git keeps the rest of its cache |
| The hook gets no reply | The hook no longer fails. It reports the output of `git ls-files`, and a name in each directory that `find` lists, under a token that no daemon knows |
| A linked worktree, where the hook never runs | A conditional include gives it git's default, so it gets no untracked cache |

The third case was in no report. It showed when the callers of the hook's failure were listed.

A git before 2.43 needs a failure for `diff COMMIT`. With the new hook that would cost a walk of the tree, so the daemon replies "everything changed" instead. That is safe because those commands list no directory, and the token is unknown.
To be sure of the command, the daemon now parses git's own options instead of searching the arguments for a word.

Mounts of earlier imports show the new hook in place of theirs. The lower filesystem cannot change a file's size, so the hook's code must fit into the 448 bytes of the old one. It has 324.

| Not built | Why |
|---|---|
| Let the hook append to `.git/info/exclude`, which discards the cache, as 0.1.0 did | It writes to a file of the user's, for ever, in an export too |
| Change the stale directory's ctime instead of the index | It needs no lock, but does nothing under `core.trustctime=false`, or within the same second |

**Cost.** Medians of seven runs with git 2.56, at 100,000 files in 10,100 directories, on a shared machine at a load of 40 to 60. Only the last difference is above the noise.

| `git status` | 0.3.0 | Now |
|---|---|---|
| With a reply | 58 ms | 50 ms |
| With `core.fsmonitor=false` | 142 ms | 116 ms |
| The same, after a new file each time | 183 ms | 166 ms |
| With no reply, in an export | 155 ms | 496 ms |

**What remains** is git's own behaviour with an untracked cache: with the hook off while the daemon does not see git start or another git holds the index lock, and in a linked worktree of an import that an earlier release made.
On a kernel before 6.13, two changes within one tick of the clock have equal nanoseconds too, which needs a writer that runs during the listing.

**Tests.** `TestStatusWithoutTheMonitorSeesTwoChangesInOneSecond` and `TestStatusWithoutAReplySeesTwoChangesInOneSecond` repeat their first steps until those fall in one second.
`TestMountAgreesWithAPlainClone` had been loosened to take the untracked lines from a second command without the cache. It compares the whole output again.
