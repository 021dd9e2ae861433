# The rescue of a half-restored mount did not say that it has files of two snapshots

The guarantees listed a limit: a mount keeps files of both snapshots if it is fenced during the exchange, or if its rollback fails. A model checked whether that breaks a promise. It paused a restore of three files after the first, in a mount with autosave, and then:

| Fault | `checkpoint`, `restore`, `unmount --checkpoint` | `rescue` | Once the cause was gone |
|---|---|---|---|
| A takeover | `fenced` | Equal to the mount | It never is |
| A mount point on the exchanged file, and a write to another | `busy` | Equal to the mount | Rolled back, with the write |
| An immutable root | `unavailable` | Equal to the mount | Finished |
| The store lost both snapshots, the worker was killed, and a job wrote | `corrupt` | The mount, and each slot as `tine-conflict-…` | It never is |

The workspace got no checkpoint while it was mixed, and the restore never reported success or an error that means "nothing was restored". So no promise is broken. Undoing the exchange in a fenced mount would break one: it takes no write.

But a rescue saved the mixed tree without a word, and its user had been told only `fenced`. It now warns if a journal that is not final shows an exchanged name, and names the checkpoint with the earlier contents.

**Test.** `TestHalfRestoredMountIsNotPublished` checks the warning.
