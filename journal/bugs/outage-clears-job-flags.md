# A control outage removes the flags that a job has set with `chattr`

Found by a model tester. A job of root's set `+i` and `+a` on two files, and had another open for writing. After an outage beyond the grace window both flags were gone, and a write to the immutable file succeeded.

**Cause.** An overlay inode copies the switch's immutable flag when it is loaded, so `immutable.ClearFlags` clears both flags through the overlay too. That deletes `trusted.overlay.protattr`, where the overlay keeps the job's flags.

**Open.** No fix has been tried. Keeping the attribute's flags is not enough, because the switch itself stores `ai` there for a mapped lock table, and a lock table that kept it could never be written again.
The values `a` and `i` alone are always the job's. For `ai`, the switch would have to record which attributes are its own, and what they replaced.

Test, expected to fail: `layer.TestJobFlagOutlastsTheReadOnlySwitch`.
