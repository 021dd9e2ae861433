# With a private temporary directory above the job's path, that directory was read-only for the job

A model tester found this with a mount like that of systemd's `PrivateTmp`. `mktemp` gave `EROFS`.

The daemon creates the job's path in its own view. `run` took a path that was still missing for one that the caller may not create, and put a read-only stand-in on its ancestor.
It now tries to create the directory first. That directory stays after the job.

It does not do so in a workspace, nor in an empty directory without the sticky bit. My first version did, and by my reading it would then have filled the mount point of a workspace that the caller's namespace does not show,
after which the daemon cannot attach that workspace again.

`TestJobPathIsCreatedInThePrivateTemporaryDirectoryOfItsCaller` in `test/recipes` shows it. The tester's reproduction passes.
