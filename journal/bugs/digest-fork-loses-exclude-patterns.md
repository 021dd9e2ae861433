# A fork of the digest of an advance had no exclude patterns, and saved excluded files

**Found** by two model testers. Every workspace of theirs excluded `.env`, and a fork of the digest that `fork --advance` had returned uploaded it.

**Cause.** A digest names the oldest workspace that has it, here the shared result of the advance. That has no patterns, and the host added them only for the refs that it resolves itself.
The name and the digest of a detached import did the same.

**Fix.** From format version 3 the catalog follows the label `tine/derived-from`, so every form of ref is covered. If the workspace that it names is gone, the fork takes the patterns of the oldest other workspace with the digest.
Copying the patterns into the shared workspace would have missed one that was added later.

**Cost.** One or two more reads for such a fork.

**Test.** `TestForkOfADerivedWorkspaceInheritsExcludePatterns`. Both reproductions pass.
