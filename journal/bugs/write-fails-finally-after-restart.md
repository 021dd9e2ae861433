# `write` and `move` gave a final error for a moment after a restart

A model tester found it: 14 writes in 5 restarts of a daemon failed with `failed_precondition`, and 6 moves in 18 kills. Callers that follow the retry rules gave up.

**Cause.** A recovered mount is read-only until its lease is confirmed. `WriteFile` passed on the `EROFS`, and the gateway treated `read_only` like `fenced`.

**Fix.** The host marks a read-only mount as suspended unless it was mounted so, its layer has failed or overrun, or a switch has failed. Both calls are then `unavailable`, which the clients retry. That covers the end of the grace window too.
`WriteFile` checks before it records its intent, so an append can be repeated. The gateway learns the difference from the mount's options, which a host omits for a mount that stays read-only.

**Cost.** In a long control outage, `tine write` fails after its timeout instead of at once.

**Tests.** `TestWriteIsUnavailableUntilARestartedHostHasItsLease` fails without the fix. `TestMoveOfASuspendedMountIsUnavailable` covers the gateway's decision, and `TestMoveIsBoundToItsFirstMount` a mount with `--read-only`.
Afterwards the tester's load had 417 writes and 417 moves in 23 kills, with no final error.
