# Eight of the testers' 148 reproductions do not pass as written on f4357d8

Model testers wrote one script for each bug that they found in 0.2.0. All were run once on f4357d8, three at a time, on a machine at a load near 100. The other 140 passed.

| Bug | Result | Verdict |
|---|---|---|
| [An exited main thread](bugs/exited-main-thread-hides-mapping.md) | The job gets `SIGBUS` | A read-only mount now stops every store through a mapping. The script expects the old exception |
| [A missing opaque attribute](bugs/missing-opaque-breaks-checkpoints.md) | All checkpoints succeed, and the unmount is `unsaved_changes` | The script sets an ACL, which now counts as unsaved |
| A failed export | The export ends before the script's signal | It waits for files that now appear only at the end |
| A repeated checkpoint | The first try is `unavailable`, where the script needs `outcome_unknown` | With the servers paused, the confirmation of the pack fails before the publication is sent |
| A recovery from a lagging server | The checkpoint is lost, but its repetition fails and its sequence is not used again | The loss is the documented price of `cluster recover`. The two faults are fixed |
| [A killed job in a store outage](bugs/killed-lookup-waiter-lingers.md) | It shows | Open |
| [A directory's mtime](bugs/parallel-edit-changes-directory-mtime.md) | It shows | Open at that commit |
| A fork of an ancestor commit after a store outage | Once `unavailable` just after the store's return | The code is right for a retry. The permanent error that the script was written for did not show |

Another model tester checked the first five verdicts, and wrote a copy of each script that reaches its case. Each copy shows its bug on 8467e9d and passes on a01b30b, twice.
That of the recovery is less strict: it accepts the documented loss, and fails on a second acknowledgement or a reused sequence. The fork of an ancestor had a cause, [since fixed](suspected-bugs.md).
