# An output that depends on git's index looks fresh after a restore

This bug is open. A model tester found it, with [the case of refs](restore-ignores-git-input.md), which is fixed.

**How it shows.** An output outside the mount depends on a restored `.git/index`. make keeps it, and it lists a file that the index has lost. A restored output that was older than an unchanged index looks fresh too. Nothing warns.

**Cause.** An index never gets a live mtime (`keepsStoredTime`). git trusts an entry's stat data only if the index is newer than the file, so a new mtime would hide from `git status` an edit that was made in the index's second.

**A fix to try.** Clear the stat data of each entry that is as new as the index, as git does when it writes one, and then give it a live mtime. That rewrites the index in every such restore, and the checkpoint must still have the target's bytes. It was not built.

**Mitigation.** Delete the output after the restore.

**Test.** `TestOutsideOutputOfARestoredGitIndexIsStale` is expected to fail.
