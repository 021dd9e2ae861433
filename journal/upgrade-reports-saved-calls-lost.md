# After the upgrade of a cluster that was ever recovered, repeated request ids reported a loss that had not happened.

A model tester found it in the unreleased fix for [lost checkpoints](known-recover-loses-checkpoint.md).

**Cause.** A stored response with no generation counted for generation 1, but 0.2.0 wrote that field in no generation.

**Fix.** Every response now has the field. One without it counts for the first generation that the upgraded host has seen, which `control.json` keeps as `first_generation`.

**Still open.** A response that 0.2.0 stored before a restore is replayed unchecked if that restore also preceded the host's upgrade, as 0.2.0 itself would do.
Neither the response nor the host records on which side of that restore it was stored. Checking all such responses was the first version, and gave the false losses above.
`api.TestResponseWithoutGenerationIsCheckedAfterARestoreThatPrecededTheUpgrade` is expected to fail.

Test: `TestClientKeepsItsFirstGenerationAfterARestore` covers the recorded generation. `api.TestResponseWithoutGenerationIsCheckedAfterARestore` covers the check of a response of 0.2.0. The tester's reproduction passes.
