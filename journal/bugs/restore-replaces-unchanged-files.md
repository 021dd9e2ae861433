# A large restore replaced files that it did not change

**Status:** fixed.

A model tester reverted 1,100 files in `service/data`. The unchanged `service/log` lost its extended attributes and its locks, and an open reader missed later writes. With 100 files, or with `git checkout`, it kept them.

**Cause.** From about a thousand copies on, [a restore exchanges a live directory for a graft](../restore-transaction.md). It chose the topmost directory whose unchanged entries weighed less than the copies that it saved, and
asked only whether a process had a *directory* in it open.

| Option | Verdict |
|---|---|
| Count open files, locks and attributes as users too | The list has no end: a program may remember an inode number, and a file can be opened just after the search |
| Exchange the directory, and rename the unchanged files into the new one | The files keep their inodes, but their directories do not, and each of them needs a copy-up |
| Never exchange a live directory | After `find -type f -delete`, the restore would copy the whole base, and fail in a limited layer |
| Exchange only a directory in which every file is replaced (chosen) | No unchanged file is involved. The directories themselves stay if they are used, watched or have attributes |

A file that differs only in its mode or mtime counts as unchanged. A replay keeps the earlier rule, because no job has its mount yet.

**Hard links** had the same fault at any size. A file's entry names its other names, so `ln a b` and a restore replaced `a`. Such a file now stays; the restore removes the added names, and links the missing ones to it.

**Cost.** Files of the base that lie beside an unchanged one are copied into the layer, as in a small restore. With 5,000 deleted files of 1 KB in 50 directories, each of which kept one file, the restore took 1.1 to 1.3 s and 20 MB of the layer, against 0.5 to 0.6 s and under 1 MB. With no file kept it took 0.5 to 0.6 s both before and after (three runs each, on a shared machine at a load of about 50).

**Test.** `TestLargeRestoreKeepsTheInodesOfUnchangedFiles`.
