# A delayed try of a restore's rollback let `--keep-last` trim what the next restore overwrote

**Found** by a model tester, by reading. A test of the catalog then showed it.

**Cause.** `RetainHead` had no request id. If a try with `is_rolled_back` was delayed and its retry succeeded, the session went on, and the first try could commit later.
By then another restore from the same head had set the exemption again, and lost it.

**Fix.** The call has a request id, so each of its effects happens once.

**The same mistake elsewhere.** `Release` and `Reconcile` have no recorded result either. A release names a mount id that is never used again, and a reconciliation names the session that it replaces.

**Cost.** One request row for each restore.

**Test.** `TestLateRollbackKeepsTheExemptionOfTheNextRestore`.
