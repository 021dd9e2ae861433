# A restore detached a container's volume, and destroyed the files of a tmpfs

Found by a model tester. The restore read only the daemon's mount table, and relied on `EBUSY` for files. The kernel gives that
only for the caller's namespace, and detaches other namespaces' mounts at the deletion.

The plan now reads the table of every process's namespace and root, for files too. A mount that is made after the plan moves into
its slot with the exchange, so the commit reads the tables again and rolls back. A namespace with no process is not seen. The cost
is two passes over `/proc` for each restore or advance.

Test: `TestRestoreDetachesNoVolumeOfAnotherNamespace`. The tester's reproduction passes.
