# Control sockets across a worker's replacement

## Problem

A CI run of 3abc726 reported a file missing from an agent's last checkpoint, which looked like a lost write. The test's script ended with `exit 3`, and 3 is also the status of
`unavailable`. So a failed `tine status` would stop the script before it wrote the file, and pass for its normal end. The host's log agrees: the upgrade took 3.3 s,
and the unmount began 32 ms after the new worker was serving. The script now exits with 42, and a failure prints its trace.

Six loops of `status`, `log` and `checkpoint` on one control socket, during repeated upgrades, showed two faults:

- The socket had no listener until the new worker had recovered its mounts. The client retried for 2 s, and a busy disk takes longer. An HTTP client has no retry at all.
- The old worker cancelled its jobs' calls and closed their connections at the same moment. Some got `unavailable` with a false cause, and a client repeats only a call that got no answer.

The errors also showed that `outcome_unknown` quoted the request id with the suffix that a control socket adds. Repeating that id would have been a new request.

## Options

| Option | Result |
|---|---|
| A longer retry in the client | Not built: it cannot tell a control socket from a dead daemon's, and HTTP clients gain nothing |
| The supervisor creates the sockets | Not built: it would need the path checks and the records, and an upgrade does not replace it |
| The worker passes each listener to the supervisor, with a message to release it | Not built: a stopped supervisor would block an unmount, and a killed worker would lose the message |
| **The same, released by `shutdown`** | Chosen. The supervisor sees `POLLHUP` and closes its copy. Connections are refused at once, whatever the supervisor does |

A new worker uses an inherited listener only if its path still accepts a connection, so a deleted socket is created again. All of a worker's servers now stop together, before its calls are cancelled.

| | 3abc726 | After |
|---|---|---|
| Idle machine: failed calls / calls / upgrades | 4 / 921 / 117 | 0 / 2,708 / 107 |
| Beside eight `dd` loops and 48 busy loops | 73 / 211 / 21 | 0 / 713 / 52 |

Each cell is one run. `TestControlSocketAcceptsCallsBetweenWorkers` and `TestUpgradeFailsNoRunningCallOfAJob` cover one fault each, and fail on 3abc726 in 3 of 3 runs.

## What the first version broke

The [seventh check](fault-suite.md#seventh-check) found these in b16865d. Wrong guess: that a release after the worker's shutdown could be left to the next worker.

| Finding | Change | Test |
|---|---|---|
| An unmount during an upgrade was `busy` | The worker has a second descriptor for `shutdown` | `TestUnmountDuringUpgradeReleasesControlSocketInsideItsMount` |
| An older worker left the kept listeners unanswered | The supervisor's protocol is version 2, so that worker refuses to start and the upgrade is rolled back | None in CI, which has no older binary |
| The listeners could fill the soft descriptor limit before the dynamic loader ran | Workers inherit the raised limit | `TestWorkerStartsWithRaisedFileLimit` |
| Older: a socket inside its mount was lost at a restart, as the mount was still read-only | It is created once the mount is writable | `TestControlSocketInsideItsMountReturnsAfterRestart` |
| A stopped supervisor keeps a mount with its socket inside `busy` | None. The refusal is safe to retry, and the alternative leaves those sockets without a listener between workers | |
