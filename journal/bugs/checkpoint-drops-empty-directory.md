# Just after a restore, checkpoints omitted empty directories that tar had made.

A model tester found this with random agent sessions. `dist/var/log` was in the mount and in no checkpoint, and `unmount --checkpoint` deleted it.

## Cause

A restore keeps a directory that holds only excluded files, and captures leave such a residue out. Its only mark was an mtime equal to the start of the restore's view.
For Python and Ruby that start can be a whole second, which tar gives to everything that it copies during that second.

## Fix

The restore sets `trusted.tine.residue` on the upper directory. The value is the directory's inode and generation, because root's `cp -a` copies the attribute together with the mtime.
The mtime now says only whether a marked directory has changed since. The restore's own check before it deletes a directory had the same mistake, and asks for the marker too.

The view's start also gets a random, odd number of nanoseconds. Otherwise an mtime of whole milliseconds could pass for a live one, and be saved as another file's stored mtime.
That alone would have hidden the tester's case, but not that of `cp -a` or `touch -r`.

It costs one `fsetxattr` for each directory that a restore removes entry by entry. A residue that release 0.2.0 left in a live mount has no marker, so it is saved as the empty directory that the mount shows.

`TestCheckpointContents` has a subtest for the whole second, and one for the copy. The tester's reproduction passes.
