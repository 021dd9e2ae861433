# After the upgrade of a cluster that was ever recovered, repeated request ids reported a loss that had not happened.

A model tester found it in the unreleased fix for [lost checkpoints](known-recover-loses-checkpoint.md).

**Cause.** A stored response with no generation counted for generation 1, but 0.2.0 wrote that field in no generation.

**First fix.** Every response has had the field since 0.3.0. One without it counted for the first generation that the upgraded host had seen, which `control.json` kept.
A response that 0.2.0 had stored before a restore was then replayed unchecked, if that restore also preceded the host's upgrade: neither the response nor the host records on which side of the restore it was stored.

**Fix, in 0.4.0.** On a catalog that was ever restored or recovered, every response without a generation is checked. If the catalog lacks its result, the reply is `outcome_unknown`.
The first version had checked them all too, but reported a missing result as a loss. That was the false report: a call that changed nothing, or whose checkpoint was trimmed, leaves no trace either. The recorded first generation is deleted.

**Cost.** For a day after such an upgrade, the repetition of a call that left no trace stays `outcome_unknown`, and the error says to check `tine log`.

**Tests.** `api.TestResponseWithoutGenerationIsCheckedAfterARestore`, whose second host failed before, and `api.TestResponseWithoutGenerationIsReplayedIfTheCatalogHasItsCall`.
