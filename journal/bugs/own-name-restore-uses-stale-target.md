# A restore to the workspace's own name went to the target of an earlier, rejected restore

**Found** by a model tester. After a rejected `restore job job`, the job restored that try's save by its number, which published nothing. The next `restore job job` went back one checkpoint too far.

**Cause.** The remembered target ended only with a new head or a checkpoint call.

**Fix.** A successful restore that publishes nothing ends it too. That costs one more flush, only in this case.

**Test.** `TestRestoreThatPublishesNothingEndsTheTargetOfARejectedOne`, which has the steps of the tester's reproduction.
