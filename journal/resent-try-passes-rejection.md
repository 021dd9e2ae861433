# The client's automatic resend of a call took effect after another host had rejected its request id

A model tester left `tine delete job` waiting on a paused host, got `not_found` for the same id on another, and saved a new `job`. When the first daemon was restarted, the waiting command deleted it, and said so. Both releases have it.

**Cause.** [The send time](unread-try-outlasts-rejection.md) was that of each try, so a resend after a broken connection looked like a new use of the id.

**Fix.** Every try of a deletion or an update has the time of the first.

**Cost.** If a worker dies between the catalog's rejection of such a call and its reply, the call ends as `outcome_unknown`. A repetition gets the rejection.

**Open.** The other calls, such as a fork or a forced mount, still date each try anew. The catalog lets a call pass only the rejections that went to the same worker, and these calls are rejected while they wait for staged packs.
By reading, the same change would therefore fail each of them that waits through a restart of the worker, which is far more common. It was not built for them. The catalog would have to know a rejection's host, across restarts.

**Tests.** `client.TestResentDeletionAndUpdateKeepTheirSendTime`; the tester's reproduction passes. `client.TestResentForkKeepsItsSendTime` is expected to fail.
