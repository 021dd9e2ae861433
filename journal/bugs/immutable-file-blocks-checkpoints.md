# After `chattr +i` and two restores, no checkpoint succeeded

Found by a model tester. The first restore moved the file's directory into a slot, and could not delete it. The second met that
leftover, took `EPERM` for the read-only switch, and stayed pending, which blocks checkpoints.

A restore now rejects an immutable or append-only entry that it would remove, and names it. One that gets its flag during the
clean-up returns to its path, like a late write. `statx` alone cannot decide that, because the read-only switch sets the same
flag on the layer's files. Overlayfs keeps a job's flags in the attribute `trusted.overlay.protattr`, which tells the two apart.

Clearing the flag was rejected: the job set it to prevent this deletion, and the same call would clear the switch's flag.
A leftover from an earlier release still needs `chattr -R -i` on its `.tine-restore-…` directory.

Test: `TestRestoreRejectsAnImmutableFileAndCheckpointsGoOn`, which fails on 8467e9d. The tester's reproduction passes.
