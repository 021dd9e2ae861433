# A call that had committed got a final error when it was repeated on a host that had been removed meanwhile

**Found** by a model tester, once: a checkpoint's reply was lost, `remove-host` followed, and the repetition gave `permission_denied`. By reading, a host that a clone has replaced gave `fenced`, which promises no effect.

**Cause.** Such a host cannot ask for the earlier try's outcome, and reported the rejection of the question as that of the call.

**Fix.** If the request log shows an earlier try that may have taken effect, those rejections are `outcome_unknown`, and say to run `tine log` on another host. A new request keeps its error.

**Cost.** No repetition on that host gives the outcome.

**Tests.** `TestCheckpointThatCommittedBeforeItsHostWasRemovedHasNoFinalError` and `TestRepetitionOnAnExcludedHostHasNoFinalError`.
