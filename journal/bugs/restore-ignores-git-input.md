# An output that depends on a file in `.git` looks fresh after a restore

This bug is open. A model tester found it with a version stamp. Neither case warns.

| The output | Result | Cause |
|---|---|---|
| Is restored, and was older than an unchanged `.git/refs/heads/main` | It names the previous commit | The search for newer files skips every path with `roleGit` |
| Is outside the mount, and depends on a restored `.git/index` | It lists a file that the index has lost | `keepsStoredTime` gives an index no live mtime |

**No fix was tried.** The first needs the search to cover refs but not objects, and to edit them under git's locks. The second is a conflict: git trusts an entry's stat data only if the index is newer than the file,
so a new mtime on the index would hide an edit from `git status`.

**Mitigation.** Delete the output after the restore.

**Tests.** `TestOutputOfANewerGitRefStaysStale` and `TestOutsideOutputOfARestoredGitIndexIsStale` are expected to fail.
