# A recreated mirror had no list of imported refs

A model tester found it by reading [the fix for a removed mirror](follower-stops-after-mirror-removal.md). After a restart the mirror counted as new, so a ref that had appeared meanwhile was skipped if its commit was over a day old.

**Cause.** The follower wrote `tine-imported-1` only when its content changed.

**Fix.** It also writes the file when that is missing, at the cost of one `stat` in each round.

**Test.** `TestFollowerSavesItsImportedRefsInANewMirror`, which times out without the fix.
