# A checkpoint saves the locks of a repository that is not named `.git`

**Status.** Open. A model tester found it, with a bare clone `.bare` and its linked worktrees. A checkpoint fell into a commit, and git in the fork failed with "File exists" until the lock was deleted. No data is lost.

**Cause.** The capture policy decides by names alone, so that a scope can be reused across renames with no I/O. It knows a repository only by the name `.git`.

**Options.** No code was tried. Treating `.bare` and `*.git` as repositories would silently omit a user's files, such as the locks in a test fixture, and still miss other names.
Recognizing a repository by its `HEAD`, `objects` and `refs` is right, but then a change to one file changes the class of its siblings, which the incremental capture and the restore do not allow for.

**Test.** `TestCheckpointOmitsTheLockOfABareRepository` is expected to fail.
