# The import that `verify` advised was acknowledged, and was still corrupt.

A model tester deleted a pack, and followed the advice to "import the content again". The import uploaded nothing, and later imports inherited the damage.

**Cause.** An import reused every equal object of its workspace's head, without reading it.

**A first fix** changed the advice to an import under a new name, without `--base`. Three ways to repair the import itself were considered, and not built:

| Option | Why not, as judged then |
|---|---|
| Read every reused object | Each push to a trunk would read 8 GB |
| Test that each reused pack exists | Hundreds of GETs for each push, and blind to corrupt bytes |
| Let `verify` mark the checkpoint as corrupt | The catalog knows corruption only after a restore, and such a mark stops every fork of a trunk that lacks one file |

**Fix.** That left [a false acknowledgement](import-inherits-lost-pack.md), whose fix uses the first option for a directory and the second for a push. The advice is again to import the content, and `verify` now [reports the packs](../import-cost.md) that the import must check.

**Test.** `TestImportThatVerifyAdvisesIsIntact` follows the advice.
