# Moves nested a tree past the depth limit; the checkpoint was acknowledged, and `verify` and `diff` failed on it.

A model tester found this by moving saved trees of 2,000 levels into each other, down to 18,000. Readers stop at 16,384.

Neither the scan nor the build descends into a directory that has only moved, so neither check saw the depth.

Each scanned node now has its height, which covers the layer's own directories at no cost. For stored directories a height would be a change of format, and absent from old packs.
So the build reads a stored tree's directories if it moves them deeper, and below level 16. Reading them for every move was rejected: `mv src lib/src` would fetch the whole tree, and fail in a store outage.

**Still open.** A move within the first 16 levels can pass the limit of 2,048 levels, and its checkpoint is accepted. `TestShallowMoveBeyondMaximumDepthIsRejected` is expected to fail.
A check of every deeper move was built, and that test passed. It was not kept, for the reason above: it would cost every such `mv` more than this costs the deepest trees.

It was later built again and measured on a cluster, one run each, on a loaded machine. The job ran `mv src lib/` on a new host, and the store was killed a second later.

| Case | Without that check | With it |
|---|---|---|
| 300,000 files in 10,000 directories, all cached | 0.05 s | 0.62 s |
| 100,000 files in 10,000 directories, all cached | 0.18 s | 0.50 s |
| The same on a host that was down during the import | 0.13 s | `unavailable` after 9 s, and nothing is saved |
| A tree of 2,048 levels, moved down by one | Saved. `verify`, `diff`, `export` and a fork all work | `limit_exceeded` |

So the check can lose an ordinary job's checkpoint, to reject one that every reader accepts. Checking only what is cached was not built: it keeps the first cost, and the same mount's checkpoints would pass or fail with the state of the cache.

An unchecked move adds at most 15 levels, and only once for each new base. Passing the readers' bound that way takes over 900 rounds of move, unmount and mount on one tree.
A loop of such builds did not show that: the seventh was rejected with `limit_exceeded`, at a depth of 2,138. Why it read the moved tree was not found out.

`TestMoveBeyondMaximumDepthIsRejected` and `TestMoveOfStoredDirectoryBeyondMaximumDepthIsRejected` show it. The tester's reproduction passes.
