# On a cluster that was ever restored or recovered, no new fork has `NAME@0`

A model tester found this in the fix for [reused refs](known-recover-loses-checkpoint.md), before it was released. `tine diff job@0 job`, from the help, gave `not_found`, even
where release 0.2.0 had finished the recovery long before.

**Cause.** Every chosen name started above the last restore.

**Fix.** A recovery that 0.2.0 had finished stays finished, since its names have been reused already. After a later one, sequences still start high. But in a fork that is made
after `resume-gc`, `NAME@0` is another spelling of the first checkpoint.

**Cost.** The two requirements conflict for this one ref: `NAME@0` of a lost fork selects the start of a new fork of that name. It held only its source's files, and no reply
gives the new checkpoint that sequence. No checkpoint that a job or an import saved has its ref reused.

**Tests.** `TestRecoveryThatAnEarlierReleaseFinishedStaysFinished`, `TestNoRefGetsASecondMeaning`. The tester's reproduction passes.
