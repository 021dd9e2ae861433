# A patch removed every CR of a large file

A model tester found it. Under `* text=auto`, a job appended a row to a committed CRLF file of over 4 MiB. After `tine diff --patch | git apply` the file had 0 of its 150,001 CRs, with no error.

**Cause.** `git apply` normalizes a file before it compares it with a binary patch, so [an earlier fix](patch-double-converts-files.md) normalized both sides of such a patch. git does not put the CRs back unless `eol=crlf` is set, which was the only case that the test had.
A change of only the line ends gave no patch at all.

**Fix.** If git would normalize either side, the patch is one text hunk that replaces all lines. git keeps the CRLFs of a text patch, as it does for a small file. The hunk is streamed, and may contain NULs.

**Rejected.** Leaving the new side of the binary patch as it is. By reading, `git apply --reverse` would then fail, and a conversion from CRLF to LF would still have two equal object IDs.

**Cost.** The patch of such a file is not compressed, so it has the size of both versions, and a file of 512 MiB reaches the 1 GiB at which `git apply` rejects a patch. It takes fewer passes over the file than before.

**Test.** `TestPatchKeepsTheLineEndsOfAFileThatCountsAsBinary`, forwards and in reverse with both versions of git. It fails without the fix.
