# A checkpoint onto a marked base reused the lost object of a file that the job had written again

A model tester let [the scrub](../../docs/design/scrub.md) mark a head, mounted it again, and copied the lost file back from a backup. The checkpoint uploaded 161 bytes, and said that it had the mount's changes.

**Cause.** A layer cannot repair a loss in its base, so such a checkpoint only warned. Its build still reused every stored object with an equal digest.

**Fix.** Onto a marked head, a build stores each changed file. If a mount learns of the mark only from the reply to its publication, the warning asks for another checkpoint, which stores the whole layer.
Rejecting that first publication was the other option, and would stop every job of a trunk that has lost one pack.

Test: `TestCheckpointOntoAMarkedBaseStoresAFileThatIsWrittenAgain`. The tester's script failed in 4 of 4 runs before.
