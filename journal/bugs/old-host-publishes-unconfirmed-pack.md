# While the leader could not read the store, a host of release 0.2.0 got a checkpoint acknowledged whose pack the store lacked.

The model that [let such hosts save on a slow store](old-host-cannot-save-on-slow-store.md) noted this, and a model tester wrote the test.
If the PUT went to a copy of the store, or was dropped, only the host's local copy could repair the checkpoint.

**Cause.** An old host does not read its packs back. If the leader's read failed or took over 2 s, `Publish` committed anyway.
The same kind had a second case. Such a host keeps no copy of a pack above 2 MiB, and if the leader is slow it takes its own store's reply for the confirmation.

**A failed attempt.** Rejecting the publication after 2 s stopped every small checkpoint of an old host on a slow store.

**Fix.** `Publish` and `RecordStored` commit only once every unstaged pack of an old host is confirmed, whatever the host says of it. The leader knows such a host by a header that it lacks.
After 4 s, which is within one try of the old client, the leader replies that it is overloaded, and keeps reading. The old client repeats such a call for up to a minute, and the repetition joins the same reads.
The leader remembers the large packs that it has confirmed during an import, so its publication reads few again.

**Cost.** An old host's unstaged checkpoints are `unavailable` while the servers cannot read the store, as those of a new host are.

**Tests.** `gc.TestHostOfTheEarlierReleaseCannotPublishAMissingPack`, which was expected to fail, `gc.TestHostOfTheEarlierReleaseCannotPublishAMissingPackThatItCallsConfirmed`,
and `unconfirmed.TestPublicationOfTheEarlierReleaseOutlastsItsTriesOnASlowStore`.
The released 0.2.0 was also run as the host, on MinIO, with packs of 1 KB and 3 MiB. It saved both while each GET of the servers took 3 s, and neither while its PUTs went elsewhere and the servers got 503.
