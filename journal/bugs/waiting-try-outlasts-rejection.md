# A call whose client still waited on one host took effect after another host had rejected the same request id

**Found** by a model, as the limit of [the fix for delayed tries](late-delete-after-rejection.md). The waiting client was told of the effect, and there was only one.

**Cause.** A rejection leaves its id free. The catalog rejected the delayed try, but its caller then sent it again, exactly as a new call with that id does.

**Fix.** The reply to such a try has the age of the rejection, in steady time. The client sends the command again only if its own call is younger, and otherwise fails as `unavailable`.
The wait for a session counts as part of the call. A client may always pass its own rejection, which covers a lost reply and a fork that waits for the store.

**Wrong guess.** This was first left open because it seemed to need the clocks of two hosts. Two durations are enough. The reply's latency can only make a call look too old, so the client takes up to eight samples.

**Cost.** Steady time stands still between leaders. A call that reuses an id which another host had rejected just before a change of leader can be `unavailable` once.

**Tests.** `TestWaitingTryHasNoEffectAfterARejectionOnAnotherHost`, `TestWaitBeforeACallCountsAsPartOfIt`.

**Replaced in 0.4.0.** [A final rejection is now the result of its id](unread-try-outlasts-rejection.md). The ages are deleted, and the second test with them.
