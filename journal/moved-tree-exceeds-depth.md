# Moves nested a tree past the depth limit; the checkpoint was acknowledged, and `verify` and `diff` failed on it.

A model tester found this by moving saved trees of 2,000 levels into each other, down to 18,000. Readers stop at 16,384.

Neither the scan nor the build descends into a directory that has only moved, so neither check saw the depth.

Each scanned node now has its height, which covers the layer's own directories at no cost. For stored directories a height would be a change of format, and absent from old packs.
So the build reads a stored tree's directories if it moves them deeper, and below level 16. Reading them for every move was rejected: `mv src lib/src` would fetch the whole tree, and fail in a store outage.

**Still open.** A move within the first 16 levels can pass the limit of 2,048 levels, and its checkpoint is accepted. `TestShallowMoveBeyondMaximumDepthIsRejected` is expected to fail.
A check of every deeper move was built, and that test passed. It was not kept, for the reason above: it would cost every such `mv` more than this costs the deepest trees.

An unchecked move adds at most 15 levels, and only once for each new base. Passing the readers' bound that way takes over 900 rounds of move, unmount and mount on one tree.
A loop of such builds did not show that: the seventh was rejected with `limit_exceeded`, at a depth of 2,138. Why it read the moved tree was not found out.

`TestMoveBeyondMaximumDepthIsRejected` and `TestMoveOfStoredDirectoryBeyondMaximumDepthIsRejected` show it. The tester's reproduction passes.
