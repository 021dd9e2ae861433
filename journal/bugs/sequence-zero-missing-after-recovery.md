# After a restore, `NAME@0` had to be both an exact ref and a fork's start; `NAME@start` is now the second

A model tester found this in the fix for [reused refs](known-recover-loses-checkpoint.md), before it was released. `tine diff job@0 job`, from the help, gave `not_found`, even
where release 0.2.0 had finished the recovery long before.

**Cause.** Every chosen name started above the last restore.

**First fix.** A recovery that 0.2.0 had finished stays finished, since its names have been reused already. After a later one, sequences still start high. But in a fork that is made
after `resume-gc`, `NAME@0` was another spelling of the first checkpoint.

**What that left.** The two requirements conflict for this one ref: `NAME@0` of a lost fork selected the start of a new fork of that name. It held only its source's files, and no reply
gives the new checkpoint that sequence. No checkpoint that a job or an import saved has its ref reused.
Both choices were built, and the strict one broke every script that uses `NAME@0`, for good. No rule can meet both. Take two runs with one backup, in which the store then fails, and the servers lose their disks.

1. In the first, a host forks `job` with `--no-mount` during the outage, as it must be able to, and is then lost too. In the second, nothing is forked.
2. The restore finds the same backup, the same store and the same hosts in both, so it answers `job@0` of a new fork `job` in the same way.
3. The first run needs `not_found`, and the second needs the new fork's start.

A record in the store, before or after each fork, does not help: its absence proves nothing, since no catalog can record that it went on forking in an outage.
The digest in the fork's reply is an exact name for that checkpoint.

**Fix, in 0.4.0.** The proof shows that one ref cannot have both meanings, so there are two refs. `NAME@SEQUENCE` is always exact, and `NAME@start` selects the first checkpoint on any cluster.
A fork that 0.3.0 made keeps its alias, since scripts have been told of it.

**Cost.** On a recovered cluster, a script with `@0` gets `not_found` for a new fork with a chosen name. The error names `NAME@start`.

**Tests.** `TestRecoveryThatAnEarlierReleaseFinishedStaysFinished`, `TestNoRefGetsASecondMeaning`, `TestStartOfALostForkHasNoSecondMeaning` and `TestStartSelectsTheFirstCheckpointUntilThatIsTrimmed`.
