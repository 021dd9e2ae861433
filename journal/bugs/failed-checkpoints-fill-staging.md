# Failed large checkpoints filled the staging files, while `cluster status` showed them empty.

A model tester retried three checkpoints of 6 MB 30 times each in a store outage. A small checkpoint of another host then failed.

**Cause.** Each try staged its pack of directory nodes, and failed on its pack of data. The servers must keep an unpublished pack until its attempt closes, and the status counts only published ones.

**Fix.** Only a build's sole pack is staged, which is what the manual promises. A build with several packs waits for the store anyway.

**The status.** A pack also stays unpublished if it reaches only a minority, or the leader is lost between staging and publication. It takes space until the mount's next checkpoint.
The status came from the catalog, which never sees such a pack. The leader already asked each follower for its state, which has the use of its file.
`cluster status` now reports that for each server, and so does `tine_staging_used_bytes`. Adding it to `pack_bytes` was rejected: that counts acknowledged data which the store lacks, and operators wait for it to reach 0.

**Tests.** `checkpoint.TestBuildThatNeedsTheStoreStagesNothing` and `gc.TestStatusCountsAnUnpublishedStagedPack`. The tester's reproduction passes.
