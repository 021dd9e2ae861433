# An import through a gateway saved a file that never existed

**Found** by a model tester, who rewrote two counters of a 64 MiB file in place during `tine import`. They never differed by more than 1, and were saved as 31 and 136.

**Cause.** The Go client's tar writer compared only the number of bytes with the header's size.

**Fix.** After the copy it compares the open file's inode, mtime and ctime with those from which it made the header, as an import on a socket does, and aborts the stream if they differ.
Unlike that import it does not try again, since the whole archive would have to be sent anew.

**Cost.** One `fstat` for each file.

**Test.** `TestWriteRejectsAFileThatIsRewrittenInPlace`.
