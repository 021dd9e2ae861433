# The follower dropped the history that a shallow remote dropped

A model tester found it by reading an unreleased [attempt to deepen the mirror](follower-stays-shallow.md). With a remote that is kept at `--depth 3`, forks had 3 commits instead of the 7 that the mirror had fetched.

**Cause.** `git fetch --unshallow` from a shallow remote takes the remote's boundaries, also those that are newer than the mirror's. The attempt's test had this case, and wrongly expected the cut.

**Fix.** The option is gone. So is its cost, a deepening fetch in each idle round.

**Not changed.** If the remote gains as many commits as its depth between two rounds, its boundary is a commit that the mirror lacks, and the history ends there. The first version of the test failed for that reason.

**Test.** `TestFollowerKeepsTheHistoryThatItsRemoteDrops`, with both versions of git. It fails without the fix.
