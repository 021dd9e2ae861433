# A repeated removal left the node unmarked

**Found by** a model tester, in the fix of [removed-host-gets-new-secrets](removed-host-gets-new-secrets.md).

**How it showed.** `remove-host --dir DIR ID` gave `outcome_unknown` in a store outage. Its repetition exited with 0 and wrote no
`host.removed`, so `cluster issue --all` gave that host the store's new secret. A repetition with a new request id, as when an operator runs
the same line again, gave `not_found` and wrote none either. So did a repeated `remove-server`.

**Cause.** The server looked the id's name up among the hosts before the command, and the first try had deleted that row.

**Fix.** Both removals succeed for a node that is already removed. For such an id the reply has every rejected certificate name, and the
command marks each that its directory has. That is safe, because a name is rejected permanently. A failure to read the names was ignored, and is now `outcome_unknown`.

**Wrong guess.** The name seemed to belong in the request's result. That covers only a repetition with the same request id.

**Limit.** A repetition by id cannot warn that another id keeps the certificate in use. That needs the name in the row of the removed id.

**Tests.** `TestRepeatedRemovalReturnsTheRejectedName` and `TestRepeatedRemovalsMarkTheirNodes`. Both failed without the fix.
