# Without the fsmonitor, `git status` can list the wrong untracked files of a directory that changed twice in one second

A model developer found it by repeating `TestMountAgreesWithAPlainClone` at a load of about 300. After `git stash` had replaced the file `a/a` by a directory, `git -c core.fsmonitor=false status` still printed `?? a/a` in the mount.

**Cause.** A mount turns on git's untracked cache, which a plain clone lacks. Without a reply from the hook, git validates a cached listing by the directory's stat data, in whole seconds.
It distrusts a listing that is as new as the index, but a command that lists nothing can rewrite the index in a later second. The stale listing then looks valid.
The same steps on ext4, with `core.untrackedCache=true` and no Tine, gave the same line with git 2.39.5 and with the newest release. So the fault is git's, and Tine's settings expose it.
The test failed so in two of the first three runs of its package under that load. A repetition that logged times confirmed the cause: the directory changed at 0.781 s, was listed by 0.900 s, changed again at 0.9996 s, and the index was rewritten at 1.025 s.

It needs `core.fsmonitor=false`, or a hook that gets no reply. With a reply, git lists each changed directory again. No stored data is affected.

**Open.** `TestStatusWithoutTheMonitorSeesTwoChangesInOneSecond` is expected to fail. It repeats its first steps until they fall in one second.

Two fixes were built, and timed in three forks each of 60,000 files in 20,000 directories, on a loaded machine.

| Attempt | Result |
|---|---|
| Turn the untracked cache off | It ended the wrong listing, with `core.fsmonitor=false` and with a failing hook. But a fork's first ordinary status took 0.5 to 3.7 s instead of 0.08 to 0.17 s, and five tests of what a status examines failed. The setting is in the snapshot, so it also changes an import's digest, and helps no existing workspace |
| Discard the cache when a git with `-c core.fsmonitor=false` starts | It ended the wrong listing for that option, but not with a failing hook. Each such command copied the index, and a repeated status took 0.41 to 0.52 s instead of 0.22 to 0.41 s. It was dropped as half a fix |

**The test that found it** asserted more than git guarantees, and so failed by chance. It still runs the same command with the same seeds, and compares its tracked lines. The untracked ones come from a second command without the cache.
Waiting for the next second before each change would have added up to two minutes. `TestUntrackedCacheIsValidWithoutTheMonitor` does wait, and checks the cache without the monitor after an import, a checkpoint, a fork and restores.
