# git missed an edit that was made during an advance, and committed the old bytes

Found by a model tester. The edit was to a file that the commit did not change, after the advance's save. The checkpoint kept the
false stat data, so its forks missed the edit too.

## Cause

The refresh of the index adopted the `lstat` of every tracked file in the layer. It relied on a later write being newer than the
index, but an advance dates its index after the save.

## Options

| Proof that a file is the target's | Verdict |
|---|---|
| Equal size and mtime | No. An import gives all files one mtime, so `cp -p` of a sibling passes |
| Also a ctime equal to the mtime | No. Exchanging two directories of the base passes |
| Hash each file | Right, but reads from the store every directory that the restore brought back without a copy |
| Compare a capture with the target | Chosen. It hashes only the layer's changed files, and follows renamed directories |

The comparison comes after the `lstat` calls. A write before it shows as a difference, and a write after it changes the stat data.
If the comparison fails, as when a file keeps changing, no stat data is adopted, and git reads the restored files once.

## Cost

A restore or an advance of a git import hashes the files that it wrote once more.

Test: `TestAdvanceHidesNoConcurrentEdit`, with an append, a `cp -p` and exchanged directories. On 8467e9d git sees none of the
22 changed files. The tester's reproduction passes.
