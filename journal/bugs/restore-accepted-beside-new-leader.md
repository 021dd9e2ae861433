# `cluster restore` was accepted beside a live cluster whose leader had joined after the backup

A model tester replaced a server, and then ran a test restore on the live store. The five live servers stopped serving.

**Cause.** The [check for a live catalog](second-catalog-collects-live-packs.md) asked the backup's members, and ignored all but a leader's reply.

**Fix.** Any member that knows a leader forbids the restore, unless that leader shows that the store is a copy.

**Cost.** A test restore that reaches a follower must reach the leader too.

**Test.** `TestRestoreIsRejectedBesideALeaderThatTheBackupLacks`.
