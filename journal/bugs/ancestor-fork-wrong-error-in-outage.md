# A fork of an ancestor commit in a store outage gave `failed_precondition`

Found by a model tester. git reads the head's repository through the lower filesystem, got `EIO`, and every failure of git had
that class. By reading, a failed read of `HEAD` would even have been cached as "no such commit".

Matching git's message was tried first, and dropped: a failed read can also end in a `SIGBUS`, or in no message. The lower
filesystem counts its failed requests, and a search without a result is `unavailable` if that count moved. Another mount's failed
read can therefore turn a true `not_found` into `unavailable`, until the retry. A git that was killed or could not start is
`unavailable` in every import.

Test: `TestForkOfAnAncestorIsUnavailableInAStoreOutage`, which waits out the read timeout. The tester's reproduction passes.
