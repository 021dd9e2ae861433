# `run --owner` looked its command up as root

A model tester found it, as a regression of [the helper that stays](child-survives-killed-run.md). Isolated jobs had it from their start. Neither was released.

**How it showed.** Root's `PATH` starts with a directory that only root can search, and the command is both there and in `/usr/bin`. `run` exited with 126, where the release ran the second.

**Cause.** The helper used to change its user before the lookup. Now it stays root, and only its child changes.

**Fix.** The lookup runs on a thread of its own, with the owner's filesystem ids and no supplementary groups. Trying to execute each candidate would have needed a second implementation of the search.

**Cost.** One short-lived thread, only with `--owner`.

**Test.** `TestCommandLookupSkipsWhatTheOwnerCannotExecute`.
