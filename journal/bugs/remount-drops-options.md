# A workspace that was mounted again lost its `--owner` and `--autosave`

A model tester moved an agent's workspace to another host with `mount --force`. Its files then belonged to root, and nothing saved it any more. No message said so.

**Cause.** Mount options lived only in the record of one mount, on one host.

**Fix.** The catalog keeps the options that callers have given, in the command that creates the workspace or takes its lease. `mount` reads them first, and then treats them as its caller's own.

| Option | Result |
|---|---|
| Apply them from the lease's reply | Not chosen. The owner and the size are checked before the lease, because a takeover cannot be undone, so the checks would have run twice |
| Read them before the lease | Chosen. It costs `mount` one read of the catalog, and a fork nothing. A mount on a third host between the read and the lease can lose its change of the options |
| Keep them in each checkpoint | Not chosen. A fork of the checkpoint would get them too, and a workspace with no new checkpoint could not change them |

**The owner is a right.** The owner may write to a mount and control it. So a user gets a stored owner only if it could have named it, and root gets one only if root has named it:
otherwise any operator could leave its uid on a workspace, and own root's next mount. In both cases the caller owns the mount, as before, and gets a warning. An error would have broken mounts that work today.

**The other options.** `--max-bytes`, `--no-staging` and `--copy-up` were dropped in the same way, and are kept now. A flag cannot say "unset" for all of them, so `--reset-options` does.
A control socket and a job's path are paths on one host, which root must not create because another caller once named them; the mount warns that it lacks them. `--prefetch` changes only speed.

**A mount that fails.** The lease's command stores the options, so a mount that failed later, as on its control socket, left them for the next one. A tester (a model) found that.
The lease now keeps the options that it has replaced, and they return when the release says that the mount has failed or was abandoned. If that release is lost, a reconciliation ends the lease, and they do not return. Storing them with a second command after the mount would cost every mount a commit.

**Limit.** A workspace that a host of 0.3.0 has forked or mounted has no stored options until a later host mounts it with some.

**Tests.** `TestWorkspaceKeepsItsMountOptionsOnAnotherHost` and `TestStoredOwnerGivesNoUserTheRightsOfAnother` in `test/e2e`.
