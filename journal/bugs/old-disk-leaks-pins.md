# The mounts that a host's old disk lacks keep their pins and their workspaces until an operator removes a `replaced-…` id

This bug is open. Nothing is lost. It is what remains of [the leak after a reboot](reboot-leaks-pins.md), and a regression against 0.2.0.
`tine delete NAME` works, a scheduled `remove-host --lapsed-for` ends the leak, and an alert fires after 30 days.

**How it shows.** A host starts on an earlier copy of its data directory. The mounts that it made after that copy keep their garbage, do not expire, and are skipped by selections.
So does a removed mount whose record a full disk could not rename, if the machine reboots before the control service has confirmed the release.

**Why no fix is possible.** Copy a disk, and let its host fork and its job write. In one run the disk is then put back to the copy. In the other the machine stalls, and a clone starts on the copy.
The catalog gets the same messages in both, for any length of time, since nothing bounds a stall. In the second, the job's unsaved changes need the base. The second commit that fixed reboots does not help: both runs have sent it.

**Attempts.** Releasing at once, and releasing after 30 days, were [both built](clone-releases-trimmed-base.md). Each passes this bug's test, and deletes the base or the acknowledged checkpoints of a stalled original.

**Test.** `TestWorkspaceOfAMountThatAnOldDiskLacksExpires` is expected to fail.
