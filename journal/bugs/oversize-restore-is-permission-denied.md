# A restore of a file above `max_layer_size` gives `permission_denied`

This bug is open. A model tester found it with a file of 1,800 MiB and a limit of 1 GiB. The mount stays unchanged and writable, so only the error is wrong: it should be `no_space`.

**Cause.** A layer without `--max-bytes` is held to its limit by flags on its open files, and the restore's new file is one of them. `restoreFiles` passes the write's `EPERM` on.

**No fix was tried.** A read-only switch gives the same `EPERM`, and the restriction can end with the rollback, before the error is classified. The layer would have to count its restrictions.

**Test.** `TestRestoreOfAFileAboveTheLayersCapacityGivesNoSpace` is expected to fail. It delays the restore's reads until the file is flagged.
