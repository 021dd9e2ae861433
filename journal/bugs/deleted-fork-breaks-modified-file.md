# After an unrelated workspace was collected, a job's own modified file gave `EIO`

Found by a model tester under read load. Reads, appends and unlinks failed with a healthy store, and the log named a pack of
the deleted workspace.

## Cause

Snapshots share the inode of an unchanged file, and the kernel has a dentry for it in each snapshot's directory. When
overlayfs loads a modified copy, it decodes the copy's origin to any of those dentries, and later revalidates that one by a
lookup in its parent. The parent's stored node had been collected.

## Fix

The inode table already had edges, which answer such a lookup without a read, but only for directories, on the wrong
assumption that an overlay never holds a file's dentry from another snapshot. Files and symlinks now get them too.
A hard link needs none, because its inode belongs to one snapshot. The table's format is unchanged, so `host upgrade` works;
an inode that two snapshots looked up before the upgrade has no edge until its next lookup.

Ending the sharing of files would also have fixed it, at the price of the shared page cache.

## Cost

One record of 240 bytes for each directory in which a shared file was looked up, if there are several. The sweep frees it with
its parent or child.

Test: `TestModifiedFileOutlivesTheCollectionOfAnotherSnapshot`, which fails without the fix. The tester's reproduction passes.
