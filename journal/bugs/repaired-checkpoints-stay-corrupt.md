# Repaired checkpoints stay listed as corrupt, and the help says to delete those

A model tester put the lost packs back after a restore. `verify --all` passed, and `cluster status` still listed the checkpoint.

**Cause.** After the first pass, only a call that built on a checkpoint had it audited again.

**Fix.** The leader audits the corrupt checkpoints again for as long as there are any. It pauses for 20 times the last pass's duration, between 5 s and
10 minutes. That needs no command that an operator could forget. The help now names the repair.

**Cost.** Store reads, while a checkpoint is corrupt.

**Test.** `TestRepairedCheckpointLosesItsMark`. The tester's reproduction passes.
