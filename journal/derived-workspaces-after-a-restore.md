# Detached imports and advances after a restore of the catalog

**Problem.** Both live in workspaces that expire, so they are the checkpoints most likely to be collected between a backup and its restore.
A test as a user deleted them, collected, and restored the catalog. `import --detached` then printed "Saved" with 0 bytes for a checkpoint
whose packs were gone, and every job of that commit failed with `corrupt`. An overtaken commit of a trunk with `--keep-last` failed too,
although the head's `.git` had it.

**Cause.** The catalog rejects commands that build on such a checkpoint. These calls only resolved a ref, and took "found" for "done".
The two features were written at the same time, and no test had both.

| Option | Cost |
|---|---|
| Fail with `corrupt`, and name the workspace | Jobs wait for an operator, for data that can be recomputed |
| Delete all derived workspaces in the restore | Also loses intact imports of pull requests, which the follower does not repeat |
| Replace one when a call finds it corrupt (chosen) | One deletion and one import for each. The deletion names the workspace's id, so racing callers cannot delete the replacement |

Only the last was built. A detached import that came before the audit [still returned such a checkpoint](bugs/detached-import-precedes-audit.md).
The test is `TestCommitsThatLostTheirPacksAreImportedAgain`.
