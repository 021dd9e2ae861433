# After a failed rollback, autosave published a tree with some files of each checkpoint

Shown by a model tester, with a bind mount on a restored file and a conflicting write: 501 old and 2,498 newer files. The daemon
dropped a restore's intent after any error that a job can cause for good, so that checkpoints could go on.

The rule is now the reverse: the intent stays, and blocks every checkpoint, unless the files are known to be whole or the mount is
fenced. The daemon keeps trying, and `tine rescue` saves such a mount under another name. The rollback also goes on past a mount
point, so the job has its other files back meanwhile. A staging directory that merely cannot be deleted blocks nothing, as before.

The cost is that such a workspace gets no checkpoint until the mount point is gone or the layer has room.

Test: `TestHalfRestoredMountIsNotPublished`. The tester's reproduction passes.
