# One restart during the restore of five servers stops the cluster for good

A model tester restarted the second server before the third had joined. All five then ran, in `learning_term`, with no leader.

**Cause.** With two voters, a start without a leader needs the report of every learner, since one may have been promoted. But at most one empty disk
could take part, and a learner stays empty until there is a leader.

**Fix.** Empty learners count as one empty disk together. They are still rejected beside an empty voter. That is as safe as before: a learner can
only have been promoted unknown to both voters if one voter's disk is old, and the learner's empty disk would then be a second fault.

**Cost.** None. Such a restart still needs all listed servers to run.

**Test.** `TestTwoVotersRestartBesideEmptyLearners`. The tester's reproduction passes.
