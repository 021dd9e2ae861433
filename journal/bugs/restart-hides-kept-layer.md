# After a restart, a drain reported no mounts although a layer was kept for a rescue.

A model tester restarted a daemon in a control outage. An operator who then retired the host would have deleted the last copy of the files.
Another noted that `host status` never counted the layers that wait for the store, and that only `drain --unmount` warned of them.

**Cause.** That a layer is kept is known only in memory. After a restart it is an unmounted layer again, and unlisted until its scan has a confirmed head. A drain counted such a layer only while it waited for the store.

**Fix.** An unmounted layer counts unless this worker's own unmount found it saved, and no later scan disagrees. `host status` has the same count, and every drain has the warning.

Until the control service returns, the layer is still in no listing, like any unmounted one. Recording it as kept lost by reasoning: a rescue needs the scan's result to know that it must store every file again.
Counting every unmounted layer would make a drain wait for each idle copy in another mount namespace.

Test: `TestRecoveredLayerIsCountedUntilItIsVerified`. The tester's reproduction passes.
