# The client's automatic resend of a call took effect after another host had rejected its request id

A model tester left `tine delete job` waiting on a paused host, got `not_found` for the same id on another, and saved a new `job`. When the first daemon was restarted, the waiting command deleted it, and said so. Both releases have it.

**Cause.** [The send time](unread-try-outlasts-rejection.md) was that of each try, so a resend after a broken connection looked like a new use of the id.

**First fix.** Every try of a deletion or an update had the time of the first.

**Its cost.** If a worker died between the catalog's rejection of such a call and its reply, the call ended as `outcome_unknown`. A repetition got the rejection.

The other calls, such as a fork or a forced mount, still dated each try anew. The catalog let a call pass only the rejections that went to the same worker, and these calls are rejected while they wait for staged packs.
By reading, the same change would therefore have failed each of them that waits through a restart of the worker.

**Fix, in 0.4.0.** [A final rejection is the result of its id](unread-try-outlasts-rejection.md), for every kind of call, and the wait for staged packs is not final. No try has a date any more.

**Tests.** The marked test compared the header of two tries. `catalog.TestFinalRejectionIsTheResultOfItsRequestID` replaces it, and checks the effect for a fork, a forced mount, a deletion and an update.
