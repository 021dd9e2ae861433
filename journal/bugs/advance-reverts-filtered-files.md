# An advance turned unchanged smudged files, such as LFS files, back into pointers

Found by a model tester, with a `sed` filter in place of LFS. `git status` stayed clean, so jobs built from pointers. The advance
compared worktree bytes with the import's, and git compares the blobs of two indexes.

A file is now kept if both indexes have one blob for it, its stat data shows it unmodified, and its conversion attributes are the
same before and after. Comparing whole `.gitattributes` files would be simpler, but one new LFS pattern would then revert every
file. So `gitattr` computes the attributes of a path from a snapshot, with the glob matcher of exclude patterns.

A filtered file that the commit does change cannot be written as git would write it, because the daemon runs no filter. A warning
would leave pointers in a build, so the advance is rejected if the filter is active: the repository configures a smudge command,
or, for a global configuration, a clean file of the checkout holds its output. With smudging switched off in the repository git
writes the blob too, and so does the advance. A global filter that has written no file yet cannot be seen; the new file then holds
its blob, as in a fork of the import.

The same check rejects a file that `.git/info/attributes` would convert. The cost is one more scan of the index in a repository
with attributes.

Test: `TestAdvanceKeepsTheOutputOfFilters`, with a local and a global filter. The tester's reproduction passes.
