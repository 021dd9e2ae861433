# A restore of a file above `max_layer_size` gave `permission_denied`

A model tester found it with a file of 1,800 MiB and a limit of 1 GiB. The mount stays unchanged and writable, so only the error is wrong: it should be `no_space`.

**Cause.** A layer without `--max-bytes` is held to its limit by flags on its open files, and the restore's new file is one of them. `restoreFiles` passed the write's `EPERM` on.

**Fix.** A read-only switch gives the same `EPERM`, and the restriction can end with the rollback, so the layer's state does not tell the cause. The layer now counts its restrictions. A restore that fails with `EPERM` and is rolled back gives `no_space` if the count has changed meanwhile.
My first version still gave `outcome_unknown`, because the flag also forbids the file's deletion until the layer has seen it closed. The rollback is now repeated for up to 30 s.
The test had made that certain, by holding the file open for writing to detect the flag. It now reads the flag with `statx`.

**Test.** `TestRestoreOfAFileAboveTheLayersCapacityGivesNoSpace`. It delays the restore's reads until the file is flagged.
