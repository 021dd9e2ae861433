# A repetition on another socket looked like a wrong `fenced`

**Status.** The fault suite's client was wrong, and the documents lacked a limit. Both are fixed.

**Problem.** `TestWrongStoresAndClonedHosts` (seed 20, with the race detector) reported a checkpoint that was rejected as `fenced` and had published.
The call went through a control socket and published. Its daemon was killed, and another host took the workspace before it was back.

The first guesses were a request log entry that was not durable, and a lease confirmation that ignores the request id once the lease is lost. Neither holds:
the intent is flushed before the publication, and the catalog looks the id up before the lease. An end-to-end test of that sequence returns the checkpoint.

The cause was the suite's client. While the control socket was down and the mount not known to be writable, it repeated the call on the daemon's socket.
A control socket adds its mount's id to each request id, so that was a new request, and `fenced` was true of it. With no takeover the new request finds
nothing to save and returns the head, which is why hundreds of runs had passed.

| Option | Result |
|---|---|
| The daemon's socket also looks up the id with the mount's suffix | Rejected. A job that guesses its orchestrator's id could make the final checkpoint return an earlier one and save nothing |
| **The client keeps a mutating call on its socket, and the documents say so** | Chosen. The suite is now stricter: the control socket of a read-only or fenced mount must resolve the call too |
