# Another host acknowledged a reused request id with another message, and saved nothing

**Found** by a model tester, who moved a workspace to a second host and reused the id `step-1` there.

**Cause.** A repetition may leave its message out, so the fingerprint lacks it. Only the first host's request log compared it.

**Fix.** Each of the three paths that replay a checkpoint compares a message that is not empty with that checkpoint's own. That needs no new field, and holds for results of 0.2.0.
An id that is reused with equal arguments is still a repetition.

**Cost.** None.

**Test.** `TestAnotherHostRejectsARequestIDWithAnotherMessage`. The tester's reproduction passes.
