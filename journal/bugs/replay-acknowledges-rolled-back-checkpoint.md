# After a recovery, a repeated request id acknowledged a checkpoint that had lost its packs.

A model tester lost a staged pack in `cluster recover`, saw the head rolled back, and got exit status 0 from the repeated `unmount --checkpoint`.

**Cause.** The host compared only the digest, and a corrupt checkpoint keeps its row.

**Fix.** It also asks `ConfirmCheckpoint`, which is unavailable until the audit has decided. A corrupt checkpoint gives the errors of a lost one, whatever the catalog knows of the request.

**Cost.** One more control call for a response from before a restore.

Test: `TestCorruptCheckpointIsNotAcknowledgedAgain`. The tester's reproduction passes.
