# Without the BPF deadline, a tree deeper than the daemon's descriptor limit stays writable past the grace window

Found by a model tester, with a limit of 4,096 descriptors and a depth of 4,200. Ten seconds past the window, `mkdir` and `write` succeeded in the deepest directory. The writes stay local.
The systemd unit's limit is 1,048,576, so under it the tree must be that deep.

**Cause.** With a file open for writing, the switch sets the immutable flag on each directory. `fd.Walker` holds a descriptor for each level, and so fails with `EMFILE` above the deepest ones.

**Open.** No fix has been tried. The walker could close the ancestors beyond some depth and reopen them by handle. It would have to resume each listing, and its callers keep descriptors between `Enter` and `Leave`.
[The reverse switch](deep-tree-stays-read-only.md) needs the same change.

Test, expected to fail: `layer.TestTreeDeeperThanTheDescriptorLimitBecomesReadOnly`.
