# A repeated mount succeeded without the replay of its workspace's restores, if the first try was cancelled during it

A model tester saw a `.tine-restore-…` directory in such a mount once, after `host upgrade`. A model developer found this cause by reading; that it explains the directory is inferred.

**Cause.** A restore that fails without leaving mixed files drops its intent. For a replay no repetition plans it again, so a mount that could not be removed kept the old mtimes.

**Fix.** The intent of a replay outlasts every transient failure. The next try begins with a rollback, which deletes the directory.

**Test.** `mount.TestRepeatedMountRunsAReplayThatWasRolledBack`.
