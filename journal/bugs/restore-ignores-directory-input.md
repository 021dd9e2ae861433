# A restored output looked fresh if its newer input was a directory

A model tester found it with make, and with cargo's `rerun-if-changed`.

**How it showed.** A job deletes a file in a directory that is a prerequisite, checkpoints, builds and restores. make then kept the output that lists the deleted file. Nothing warned.

**Cause.** The output got a live mtime. The search for newer unchanged entries took only regular files, so the directory kept its old one. So did a directory in which the restore replaced a file that the job had edited in place.

**Fix.** With `ordered`, both searches take directories as they take files (`mayBeInput`), in a replay too. I had expected this to need a new kind of step in the journal, but the edit of a file's mtime and its rollback work on a directory as they are.
Symlinks stay out: build tools follow them, and creating one sets its directory's mtime. `make -L` is the exception.

**Cost.** Each newer directory is copied up, at 4 KiB, up to [a limit](restore-copies-every-directory.md). Most are above a newer file, and were copied anyway.
An excluded or outside output that depends on such a directory is rebuilt once. Outputs in the target keep their order, so none of them is rebuilt.

**Tests.** `TestOutputOfANewerDirectoryOrGitRefStaysStale`, `TestOutputOfANewerDirectoryWithARestoredFileStaysStale` and `TestReplayGivesNewTimesToRestoredRefsAndNewerDirectories`.
