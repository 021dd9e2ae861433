# One pull request stopped the trunk's follower

**Found** by a model tester. A commit of 13 objects had ten levels of ten names for the empty tree. Its import walked 10^10 paths and reported progress, and the branch waited behind it.

**Cause.** Only the index's 4 GiB bounded the walk, and a directory with no file adds nothing to that. The follower imported other refs in the branch's goroutine.

**Fix.** The walk remembers the trees with no file, so that commit imports at once. That alone leaves a tree with one file and many empty trees, repeated, so a commit may have 2^20 paths to such trees.
The follower imports other refs in the background, and goes on polling the branch.

**What remains.** A commit that repeats trees with files is bounded only by the index's 4 GiB. It no longer delays the branch, but it delays the other pull requests.

**Tests.** `TestRepeatedEmptyTreesAreBounded` and `TestFollowerImportsTheBranchWhileAnotherRefIsStuck`.
