# A restore deletes a file that a job renames over an unchanged one of a removed directory, in the instant before that one's deletion

**Found** by a model, by reading [the clean-up](restore-deletes-write-in-working-directory.md). Only a test that pauses the daemon there has shown it.

**Cause.** A file of the base is checked with `lstat` and then unlinked by name. A lease stops writers between those two system calls, but not a `rename` by a job whose working directory is there.

**Open.** Linux cannot unlink a name on the condition that it still has a given inode. Moving the file away first, as is done for the layer's files, copies it up:
removing a directory would then fetch and write all of its content, and need that much space. The immutable flag would stop the daemon's `unlink` too. Neither was built.

**Test**, expected to fail: `TestRestoreKeepsARenameOverAFileOfTheBaseThatItDeletes`.
