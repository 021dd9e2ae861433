# A fork by digest took an unrelated job's exclude patterns

**Found** by a model tester. The trunk had trimmed a checkpoint that a fork with `--exclude dist/` retained. `tine run DIGEST --discard-excluded` then deleted its `dist/` unsaved, and ran at the other job's path.
A job that had cleared its patterns made such a fork upload what the trunk excludes.

**Cause.** A digest resolves to the oldest workspace that retains it, and the fork inherited from that one.

**Fix.** A checkpoint that repeats another workspace's snapshot, by a fork, a label or a restore, records the snapshot's author. A fork by digest, also with `--advance`, takes the author's present patterns, its path and its name.
After the author's deletion it takes the recorded patterns. A fork of an earlier release has no record, so the catalog follows `forked_from` for as long as those workspaces exist.

| Option | Result |
|---|---|
| Inherit nothing | Uploads what the trunk excludes |
| Record the patterns that a fork inherited | Misses a later `tine set` of the trunk, and a fork of a fork records the job's patterns |
| Always follow `forked_from` | Ends at the first deleted job, and a label or a restore has none |
| **Record the author** | Chosen |

**What remains.** Each import is an author, so of two imports with one digest the older workspace counts. A pattern that the author gets between the record and its deletion is missed.

**Cost.** One more seek for each checkpoint of a mount. A fork's first checkpoint and its request's row hold the author's name, path and patterns.

**Tests.** `TestForkByDigestInheritsFromTheAuthor` and `TestAdvanceOfADigestInheritsNothingFromTheJobThatRetainsIt`.
