# A control outage removed the flags that a job had set with `chattr`

Found by a model tester. A job of root's set `+i` and `+a` on two files, and had another open for writing. After an outage beyond the grace window both flags were gone, and a write to the immutable file succeeded.

**Cause.** An overlay inode copies the switch's immutable flag when it is loaded, so `immutable.Layer.Clear` cleared both flags through the overlay too. That deleted `trusted.overlay.protattr`, where the overlay keeps the job's flags.

**Fix.** `Clear` reads that attribute first, and clears only the flags that it lacks. The switch itself stores `ai` there for a mapped lock table or unlinked file, which could never be written again if it kept that.
So this one value counts as the switch's on a file with no name, or with a name that a lock table can have (`-shm`, `-lock`, `lock.mdb`).

`Clear` sets no flag. Setting the attribute's flags would race with the same walk's visit to another name of a lock table, and could restore what that had cleared.

**Limit.** A file with such a name still loses its flags if the job has set both, or has set one on a mapped lock table. A record of the switch's own attributes would need a block on a disk that may be full, for a database that those flags make unusable.

**Cost.** One more `getxattr` for each entry of the layer when it becomes writable again.

**Test.** `layer.TestJobFlagOutlastsTheReadOnlySwitch` failed before the fix.
