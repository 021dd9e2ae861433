# The control socket of a mount by digest reached another job's workspace

**Found** by a model tester. The trunk had trimmed a checkpoint that a job's fork still retained. A read-only mount of that digest got a socket for the job's workspace,
and its owner read the job's later checkpoints with `log` and `diff --patch`.

**Cause.** The socket's scope was the workspace of the mount's base, which for a digest is whichever one retains it.

**Fix.** Such a socket allows only `ls`, `cat` and `rg` of the mounted snapshot. `status` is denied too, since its reply describes the other workspace's checkpoint.
The ref comes from the request's subject in the mount's record, so a mount of 0.3.0 is covered after an upgrade. Rejecting `--control-socket` would have left those open, and `tine rg` needs the socket.

The other uses of a resolved digest were read too. A token's digest is looked up only in workspaces that it may read, a job's socket accepts no digest, and file reads and search use only the root.
Three did depend on the retaining workspace: a fork's patterns, its job path, and `tine diff DIGEST`, which compared with that workspace's previous checkpoint. They now follow the snapshot's author.

**Cost.** `status`, `log` and `diff` no longer work on that socket, even while the trunk retains the snapshot.

**Tests.** `TestControlSocketOfAMountByDigestReachesNoWorkspace` and `TestSocketOfAMountByDigestReachesOnlyItsSnapshot`.
