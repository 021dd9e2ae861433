# A job's write was lost if a restore's clean-up failed, or the mount was fenced during it

**Found** by a model, by reading [the fix](restore-deletes-write-in-working-directory.md) that made the clean-up move such a write back. Tests then lost the write in both ways.

**Cause.** After the commit, the daemon took a staging directory for garbage. A rescue and `unmount` did not look into it, and the next restore deleted it unchecked.
The clean-up fails at a mount point in a removed directory, and by reading also in a store outage, or after 10 s of new names from a job.

**Fix.** Each later save or `unmount` repeats the clean-up first. While the directory still holds a job's write, the next restore and `unmount` are `unsaved_changes`.
A rescue also reads the final journal, and keeps the names that a job created beside the slots, and files that it wrote just before their deletion.

Failing each checkpoint until the clean-up succeeds was rejected: one mount point would then keep the job from saving anything.

**Cost.** After a mount's first restore, each save lists the layer's root once more. Not measured.

**Tests.** `TestWriteOutlastsAFailedCleanUp` and `TestRescueKeepsWritesOfAMountThatIsFencedInTheCleanUp`. Both fail without the fix.
