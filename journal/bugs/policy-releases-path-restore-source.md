# A retention policy released the source of a restore of paths from another workspace

**Fixed.** A model tester ran `tine restore job other@2 -- file`, and a policy then released `other@2`, in 35 of 35 cases. The restored files stayed intact.

**Cause.** Such a restore publishes from a temporary workspace. Only that one referenced the source, and it is deleted at once.

**Fix.** The pin that begins a restore adds a reference to a source in another workspace. A restore that fails therefore counts among the last 16 too, as it does with a source in its own workspace.
The collector narrows that reference as any other once the source is deleted or trimmed. A second call after the restore would spare the failed ones, but a crash could omit it.

**Test.** `catalog.TestPolicyKeepsTheSourceOfARestoreOfPaths`.
