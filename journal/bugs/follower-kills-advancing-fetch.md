# The follower ended each fetch of a few large objects

**Found** by a model tester, with 8 MiB in two files at 1 MiB/s and `--timeout 4s`. Every round failed with "no progress", and started again.

**Cause.** Only git's error output counted as progress. Below `fetch.unpackLimit`, git unpacks with a command that prints progress only to a terminal.

**Fix.** The follower also reads the pack's bytes through `GIT_TRACE_PACKFILE`. `fetch.unpackLimit=1` works too, but makes a pack of every push, and `git gc --auto` would then repack the whole mirror after each 50.

**Cost.** Each fetched byte passes through one more pipe.

**Test.** `TestPackOfFewObjectsCountsAsProgress` shows that both gits write there. It has no slow link, since that needs a wall-clock bound; the tester's script has one, and passes.
