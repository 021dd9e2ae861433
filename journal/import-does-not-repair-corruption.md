# The import that `verify` advised was acknowledged, and was still corrupt.

A model tester deleted a pack, and followed the advice to "import the content again". The import uploaded nothing, and later imports inherited the damage.

**Cause.** An import reuses every equal object of its workspace's head, without reading it. The advice was wrong.

**Fix.** The message and the runbook now name the import that works: under a new name, and without `--base`. They also say why no other does.

**What remains.** An import or checkpoint on top of a head whose pack the store has lost still refers to that pack. Three ways to prevent that were considered, and not built:

| Option | Why not |
|---|---|
| Read every reused object | Each push to a trunk would read 8 GB |
| Test that each reused pack exists | Hundreds of GETs for each push, and blind to corrupt bytes |
| Let `verify` mark the checkpoint as corrupt | The catalog knows corruption only after a restore, and such a mark stops every fork of a trunk that lacks one file |

**Test.** `TestImportThatVerifyAdvisesIsIntact` follows the advice. The tester's reproduction passes, since it accepts changed advice.
