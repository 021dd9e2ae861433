# A drain advised to discard a layer that was kept because it holds the last copy of a checkpoint

A model tester found this on Garage and MinIO, after the store had lost a pack. The drain and `unmount` said that the workspace was already unmounted, and named only `tine discard`.
After that the checkpoint was `corrupt`. A `rescue` in its place succeeds.

**Cause.** `Mount.unmount` had one message for every such layer, and only the daemon's log had the reason for which it was [kept](unreadable-pack-rereads-layer.md).

**Fix.** The message advises `rescue` first. It gives the reason, and so does `status`.

**Test.** `TestLayerOfAnUnmountInAnOutageIsKeptAfterALoss`. The tester's script passes.
