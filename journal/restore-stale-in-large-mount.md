# In a mount with over 5,000 unchanged entries, a restore can make an output that was stale in its target look fresh, and only warns

**Found** by a model, as the limit of [the search for newer inputs](restore-stale-build.md).

**Cause.** A restored output gets a new mtime, so every unchanged file that was newer needs one too. The search for those is bounded.

**Open.** Without the bound, each restore of a tree of 2M files would list all of it, and could copy most of it into the layer. Leaving every restored file old would make excluded and external outputs stale instead.
An exact, cheap search needs the newest mtime in each directory's summary, which is a new tree format, and a way to change an mtime without a copy. That was not built.

**Test**, expected to fail: `TestStaleOutputStaysStaleBeyondTheSearchLimit`. `TestStaleOutputStaysStaleOrIsReported` checks the warning.
