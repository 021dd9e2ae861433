# An import that was repeated on another host got the final `lease_held`, and then committed

**Found** by a model tester, who stalled the first try for longer than the repetition's `--timeout`. Release 0.2.0 has it too.

**Cause.** An import waits for the lease of another import, and returned the catalog's rejection at its timeout. The holder was its own first try.

**Fix.** That timeout is `outcome_unknown`, so the caller repeats the request id and gets the outcome. A mount's lease still gives `lease_held` at once. A rescue shares the code.

**Wrong guess.** The first fix gave `unavailable`. A second tester showed that this is as wrong: the guarantees say that such a call never takes effect.

**Rejected.** A request id in the lease would keep `lease_held` for other imports. But that code advises a rescue or a takeover, and the remedy is to wait.

**Test.** `TestImportBehindAnotherImportGetsNoFinalError`. Both testers' reproductions pass.
