# If a host and the leader both reach a copy of the store that has the marker, a checkpoint is acknowledged that only the copy holds.

The model that wrote [the read-back](read-back.md) noted this, and a model tester wrote the test. The leader reports the pack as stored, although both followers use the original, which lacks it.
The checkpoint is corrupt once the endpoints lead to the original again.

**Cause.** A flushed pack needs a majority of the voters, but a host's pack needs only the leader. The copy's marker equals the original's.

**Open.** Asking a majority would cover this case, at one more GET and one more call for each pack. That was not tried. It would not cover a copy that most servers reach, which looks like a move of the store.
Leave `CLUSTER/identity/` out of any replica that an endpoint can reach.

**Test.** `gc.TestLeaderOnACopyOfTheStoreConfirmsNoPack` is marked as expected to fail. It runs three servers in one process. No reproduction with separate processes was run.
