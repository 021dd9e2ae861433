# `verify --all` named only one of the checkpoints that share a corrupt directory

**Found** by a model tester. The store lost the pack of `job@1`, whose directory four later checkpoints shared. `verify --all` named two of the five, and nothing said that the list was partial.
A user who chose a checkpoint that was not listed got a corrupt one.

**Cause.** The checkpoints of a run skip each node that another has visited, whether or not something below it has failed. They run concurrently, so that is often not known yet.

**Fix.** If the run has found an error, a second pass goes over the checkpoints that it has not named. It reads nodes only, remembers for each whether a corrupt object is below it, and adds one error for each checkpoint that reaches one.

A second tester showed that 150 lost files of one checkpoint then filled the list. So the first error of each checkpoint now precedes all others.

**Rejected.** Sharing only the nodes of intact checkpoints would read a corrupt tree again for each of its forks. Recording each node's parents in the first pass would cost memory in every run.

**Cost.** Only a run that finds corruption reads the directories again. `errors` still has at most 100 elements, and `error_count` shows when there are more.

**Tests.** `TestVerifyAllNamesEachCheckpointThatSharesACorruptDirectory` and `TestErrorsOfOneCheckpointDoNotHideAnother`.
