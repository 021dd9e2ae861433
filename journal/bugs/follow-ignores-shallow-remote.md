# The follower stayed at an old commit, with no error, once its remote was shallow

Found by a model tester. `git fetch` rejects a ref that needs a new shallow boundary with a warning and the status 0, and the
follower listed the mirror's old ref. It now passes `--update-shallow`, so the import is as shallow as the remote.

Test: `TestFollowerFollowsAShallowRemote`. The tester's reproduction passes.
