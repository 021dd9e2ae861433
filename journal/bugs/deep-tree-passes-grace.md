# Without the BPF deadline, a tree deeper than the daemon's descriptor limit stayed writable past the grace window

Found by a model tester, with a limit of 4,096 descriptors and a depth of 4,200. Ten seconds past the window, `mkdir` and `write` succeeded in the deepest directory. The writes stayed local.
The systemd unit's limit is 1,048,576, so under it the tree had to be that deep.

**Cause.** With a file open for writing, the switch sets the immutable flag on each directory. `fd.Walker` held a descriptor for each level, and so failed with `EMFILE` above the deepest ones.
The deletion of a layer and the measurement of its size use the same walk.

**Fix.** Below 32 levels the walker closes a directory while it is in a subdirectory. It returns through `..`, checks the inode number, and seeks to the listing's position. If a job has moved the subdirectory, it opens the parent's file handle.
That part is a loop: without the descriptor limit, nothing would keep a recursion within Go's stack limit, whose excess ends the process.

**Cost.** Below 32 levels a subtree is walked by one goroutine, with seven more system calls for each directory. Shallower directories are walked as before.

**Tests.** `layer.TestTreeDeeperThanTheDescriptorLimitBecomesReadOnly` failed before the fix. `fd.TestWalkOfADeepTreeVisitsEachEntryOnceWithFewDescriptors` and `fd.TestDeepWalkReturnsToTheParentOfAMovedDirectory` cover the walker.
