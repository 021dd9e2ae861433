# Failed large checkpoints filled the staging files, while `cluster status` showed them empty.

A model tester retried three checkpoints of 6 MB 30 times each in a store outage. A small checkpoint of another host then failed.

**Cause.** Each try staged its pack of directory nodes, and failed on its pack of data. The servers must keep an unpublished pack until its attempt closes, and the status counts only published ones.

**Fix.** Only a build's sole pack is staged, which is what the manual promises. A build with several packs waits for the store anyway.

**Still open.** A pack also stays unpublished if it reaches only a minority, or the leader is lost between staging and publication. Those still take space until the mount's next checkpoint,
and the status does not count them. `gc.TestStatusCountsAnUnpublishedStagedPack` is expected to fail.
No fix was built. The status comes from the catalog, which never sees such a pack, so it would need a new field with each server's own usage.

**Test.** `checkpoint.TestBuildThatNeedsTheStoreStagesNothing`. The tester's reproduction passes.
