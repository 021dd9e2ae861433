# `diff DIGEST` failed after an older workspace had restored that digest

**Found** by a model tester, in [the fix that records authors](digest-fork-inherits-other-jobs-patterns.md). After `tine restore session attempt`, `tine diff DIGEST` said that the workspace which saved the digest no longer retained it. It was the head of `attempt`.

**Cause.** A digest resolved to the oldest workspace that retains it. `diff` took a recorded author in that checkpoint as proof that the author had dropped its own, which holds only if the author is the older workspace.

**Fix.** If that checkpoint records an author, the digest resolves to the author's checkpoint, provided that it is retained, intact and visible to the caller. So a restore no longer changes what a digest names, for any command.
Only format 5 records authors, so earlier logged commands keep their effect. Scanning all checkpoints of the digest for one without an author would have read every fork of a trimmed checkpoint.
A first version also followed a new workspace with the author's name, and lost the recorded path, as `TestForkByDigestInheritsFromTheAuthor` showed.

**What remains.** By reading: if the author's checkpoint is corrupt or incomplete, or a fork has repaired the snapshot, `diff DIGEST` still asks for two refs.

**Cost.** One lookup and one seek, only for a digest whose oldest checkpoint has an author; not timed.

**Test.** `TestDigestResolvesToItsAuthorWhileThatRetainsIt`.
