# After an import has repaired a workspace, its digest still selects the corrupt checkpoint

A model tester lost a pack of `main@1`, and imported the same files as `main@2`. Reads by the digest give `corrupt` or `EIO`, and a restore from one to the other changes nothing. No wrong byte is returned. Use `NAME@SEQUENCE`.

**Cause.** A digest resolves to the oldest checkpoint that has it, and the catalog does not know that this one is corrupt.

**Open, and not tried.** A publication that reuses nothing could take precedence in the index of digests.

**Test**, expected to fail: `TestDigestOfARepairedImportSelectsTheIntactCheckpoint`.
