# After a restore, a `chmod` and a new mount, an abandoned output looked fresh

Found by a model tester. A mount skipped each file that had changed since the restore, assuming that the change had set its mtime.
It now renews every restored path that is still older than the restore.

Test: `TestMountKeepsTheLinksAndTimeOfAChangedRestoredFile`. The tester's reproduction passes.
