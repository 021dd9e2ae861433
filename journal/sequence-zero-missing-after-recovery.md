# On a cluster that was ever restored or recovered, no new fork has `NAME@0`

A model tester found this in the fix for [reused refs](known-recover-loses-checkpoint.md), before it was released. `tine diff job@0 job`, from the help, gave `not_found`, even
where release 0.2.0 had finished the recovery long before.

**Cause.** Every chosen name started above the last restore.

**Fix.** A recovery that 0.2.0 had finished stays finished, since its names have been reused already. After a later one, sequences still start high. But in a fork that is made
after `resume-gc`, `NAME@0` is another spelling of the first checkpoint.

**Open.** The two requirements conflict for this one ref: `NAME@0` of a lost fork selects the start of a new fork of that name. It held only its source's files, and no reply
gives the new checkpoint that sequence. No checkpoint that a job or an import saved has its ref reused.
Both choices were built, and the strict one broke every script that uses `NAME@0`, for good. No rule can meet both: a history in which the lost log forked that name and one in which it did not leave the same backup and the same store.
Only a write to the store before each named fork would separate them, and forks must work in an outage of the store. The digest in the fork's reply is an exact name for that checkpoint.

**Tests.** `TestRecoveryThatAnEarlierReleaseFinishedStaysFinished`, `TestNoRefGetsASecondMeaning`. The tester's reproduction passes.
`TestStartOfALostForkHasNoSecondMeaning` is expected to fail.
