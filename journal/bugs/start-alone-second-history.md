# `--start-alone` on an old disk serves a second history

This bug is fixed in part. A model that reviewed the documents' caveats listed it, and a test in one process reproduced it: a sole voter on a copy of its earlier directory acknowledged a fork under a name that already had a workspace.

**Cause.** The flag skips [the wait for another server's report](known-sole-voter-second-history.md), and nothing tested the operator's claim that the disk is current. Only a host that had seen later commands stopped the server.

**Attempt, kept.** The store is a further witness. With the flag, a sole voter compares its last log entry with the newest backup and the end of the backups' log, within its own generation. If they have more, it exits with `failed_precondition` before it serves.
Comparing when the leader resumes the log was the alternative, but by then it has acknowledged calls.

**What stays.** The disk passes if it lacks only commands that no backup has: normally those of the last ten seconds, or all since the last full backup if the log is off. It also passes, with a warning, if the store fails for 5 s.
Those commands are then known only to the servers that the flag says not to wait for, and to hosts that may not call first. Refusing the start in a store outage would end the flag's use in the outages for which it exists.

**No further fix is possible.** Take a snapshot of a running sole voter's disk. In one run the server then crashes; in another it first acknowledges a call, and crashes before the next segment of the log. The disk and the store are the same in both,
and the flag must start the first. So the second differs only if each reply waits for a write outside that disk. The store is the only such place, and checkpoints must succeed while it is down.
A record of each start, or a last segment at a clean stop, would expose only the copies that the test makes, and not that snapshot.

**Remedy.** Start another server instead of giving the flag.

**Cost.** A start with the flag opens the directory twice, and waits up to 5 s for the store. Other starts are unchanged.

**Tests.** `TestDiskThatPrecedesTheBackupsDoesNotStartAlone` and `TestLastEntryIndexIsThatOfTheLogsEnd`. `TestDiskThatLacksOnlyRecentCommandsDoesNotStartAlone` is expected to fail.
