# A call that had committed got a final error when it was repeated on a host that had been removed meanwhile

**Found** by a model tester, once: a checkpoint's reply was lost, `remove-host` followed, and the repetition gave `permission_denied`. By reading, a host that a clone has replaced gave `fenced`, which promises no effect.

**Cause.** Such a host cannot ask for the earlier try's outcome, and reported the rejection of the question as that of the call.

**Fix.** If the request log shows an earlier try that may have taken effect, those rejections are `outcome_unknown`, and say to run `tine log` on another host. A new request keeps its error.

**That was half a fix.** The manual promises that the request id gives the outcome, and that another host knows each call that changed the catalog. But a checkpoint that was repeated
on another host gave `not_found`, also in 0.2.0: a host looked an id up only if its own request log had it. So no host gave the outcome.
A connected host that has no such mount, or only a read-only one, now looks the id up, and returns its checkpoint if the workspace's name and the arguments match. That covers restores and advances too.

The excluded host itself still says `outcome_unknown`, which is true, and names the remedy. It cannot do more: a removed certificate must be rejected for every call, reads included.

**Cost.** One lookup before a `not_found` for a missing mount.

**Tests.** `TestCheckpointThatCommittedBeforeItsHostWasRemovedHasNoFinalError` and `TestRepetitionOnAnExcludedHostHasNoFinalError`.
