# An output that depends on a git ref looked fresh after a restore

A model tester found it with a version stamp. The same report's [case of the index](restore-ignores-git-index.md) is open.

**How it showed.** A restored output was older than an unchanged `.git/refs/heads/main`. After the restore make kept it, and it named the previous commit. Nothing warned.

**Cause.** The search for newer files skipped every path in `.git`. A replay did too, so in a later mount a restored ref was older than an outside output of the abandoned state.

**Fix.** Both cover `HEAD`, `refs`, `packed-refs`, `logs` and `reftable`, also of submodules and linked worktrees (`mayHaveRefs`). Objects stay out, because they are large and no build names them.
I had assumed that this needs git's locks. It does not: only the mtime changes, and a ref that git has replaced meanwhile keeps its own.

**Cost.** A copy-up of each newer ref file, of which only `packed-refs` can be large. A version stamp that is excluded or outside the mount is rebuilt once.

**Tests.** `TestOutputOfANewerDirectoryOrGitRefStaysStale` and `TestReplayGivesNewTimesToRestoredRefsAndNewerDirectories`.
