# `diff --patch` and `git apply` corrupted a file that had a conversion attribute

Found by a model tester. A new UTF-16 file was encoded twice with no error, and patches near `$Id$` or of a large CRLF file were
rejected. `git apply` takes a patch as one of blobs, and Tine's had worktree bytes.

The patch now decodes `working-tree-encoding` and collapses `ident`. It normalizes line ends only in binary patches, because git
keeps the CRLFs of a text patch, which carries the exact bytes. A file whose encoding attribute changes in the same patch is
rejected by name, since the result would depend on when git reads `.gitattributes`. So is one with an unknown encoding or invalid
content. Filters are still not run.

A wrong guess was that `git apply` reads `.gitattributes` everywhere. A fuzzer showed that it ignores them outside a repository, so no
patch of such a file suits both. This one is for a checkout, as `git diff` is. A later rejection by the same fuzzer, of a file with `ident`, had that cause: both versions of git accept the patch after `git init`. The fuzzer also found an empty section, which git rejects,
for two files with one blob. One more rejected patch replaced a directory that had an empty subdirectory by a file. `git apply`
fails in the same way on the output of `git diff`, because no patch can name an empty directory.

The cost is a lookup of the attributes for each changed file, and up to three more passes over a converted one, which is streamed.

Test: `TestPatchOfConvertedFilesGivesTheNextCheckout`, forwards and in reverse with both versions of git, and
`TestPatchNamesAFileThatGitWouldCorrupt`. Both fail with the fix undone. The tester's
reproduction passes.
