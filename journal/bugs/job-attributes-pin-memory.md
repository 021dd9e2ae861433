# A job's `.gitattributes` held gigabytes for as long as a patch was unread

**Found** by a model tester. With 2 MiB of one-letter lines, four unread `tine diff --patch` streams held 1,911 MiB.

**Cause.** The limit was on the text, and each byte of a pattern compiled to a set of 40 bytes. Reading the code showed a second way: the matcher's stack kept the files of earlier, deeper paths in its spare capacity, outside any limit.

**Fix.** A compiled glob is now about as large as its text, a line with no attribute is dropped, the stack is cleared when it shrinks, and the rules for one path are limited to 24 MiB. The same run peaks at 224 MiB.

A limit alone would not do: with the old globs, a real file of one LFS line for each asset expands 30 times. The first limit, 16 MiB, still rejected 4 MiB of such lines.

**What remains.** The bound is for each stream, of which a job has four. There is no budget over all jobs of a host, for this or for the file contents of a patch.

**Tests.** `TestAttributeFilesAreBoundedByTheirExpandedSize` and `TestMatcherFreesTheFilesOfEarlierPaths`.
