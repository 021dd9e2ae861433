# A drain advises to discard a layer that was kept because it holds the last copy of a checkpoint

**Open, with no test and no attempt.** A model tester found this on Garage and MinIO, after the store had lost a pack. The drain and `unmount` say that the workspace is already unmounted, and name `tine discard`.
After that the checkpoint is `corrupt`. A `rescue` in its place succeeds.

`Mount.unmount` has one message for every such layer, and only the daemon's log has the reason for which it was [kept](unreadable-pack-rereads-layer.md).
