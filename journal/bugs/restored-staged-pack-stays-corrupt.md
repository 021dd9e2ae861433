# A checkpoint whose staged pack a restore had lost stayed corrupt when the pack was put back, and the collector deleted the pack again

A model tester restored an older backup that showed a pack as staged, waited for the audit, and put the packs back, as the runbook says.

**Cause.** A lost pack was unregistered. No audit reads such a pack, and to the collector it is an orphan.

**Fix.** From format version 3 the row stays, marked as lost, until the pack is garbage. Each repetition of the audit looks for the lost packs on the servers and under every key, and asks their hosts.
One with the recorded checksum is written to a new key, which clears the mark. The key that was found does not count by itself, since its PUT may be in doubt; `stage.pml` has that rule for flushes.

**Cost.** While a checkpoint is corrupt, each repetition makes at least 65 GETs for each lost pack. The pause between repetitions is 20 times their duration.

**Test.** `TestLostStagedPackThatTurnsUpMakesItsCheckpointIntact`.
