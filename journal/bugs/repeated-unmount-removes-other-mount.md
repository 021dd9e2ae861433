# An `unmount --checkpoint` that was repeated on another host saved and removed that host's mount of the workspace

**Found** by a model tester. The workspace had moved by `mount --force`. The repetition published the new holder's unfinished files, and removed its idle mount: a second effect of one request id. No data was lost.

**Cause.** The first save was a replay of the other mount's call, which the unmount ignored. The save after the seal has no request id.

**Fix.** The unmount's confirmation of the lease also asks for the id's result. If another mount has saved under it, the call is `invalid_argument`, and names that checkpoint.

**Wrong guess.** The first version rejected any result that the host's request log lacked. But a rejected unmount frees its id after its first save, and must be repeatable.

**Cost.** Two more reads for a repetition.

**Tests.** `TestUnmountRepeatedOnAnotherHostLeavesItsMount` and `TestUnmountRepeatedOnItsOwnMountNeedsNoRequestLog`.
