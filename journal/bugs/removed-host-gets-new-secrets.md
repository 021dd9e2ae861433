# The steps after a compromise prepared the store's new credentials for the compromised host

**Found** by a model tester, who followed security.md. `cluster issue --all` renewed every directory in `prod/nodes`, and the documented loop copies each to its machine.

**First fix.** The runbooks said to delete the directory. An operator who skipped that still sent the secret.

**Fix.** `remove-host` and `remove-server` with `--dir` leave a file `ROLE.removed` in the node's directory. Renewals and rotations skip such a node, and an `issue` that names it copies no credentials of the store.
The reply of `remove-host` has the names that are now rejected, because the operator may give an id whose name stays in use.

Deleting the directory would fail a script that follows the runbook and deletes it next. Asking the cluster in each `issue` would add a timeout to the command that replaces expired certificates.

**Limit.** A removal without `--dir` cannot reach the directory, which must then be deleted by hand.

**Test.** `TestRemovedNodesGetNoNewSecrets`.
