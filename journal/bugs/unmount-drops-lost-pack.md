# After the store had lost a pack of a mount's head, `unmount` deleted the layer that still had those bytes.

A model tester suspected this from reading the code. It needs a store that loses what it has acknowledged and returned.

**Cause.** [The check of the head](unmount-drops-lost-checkpoint.md) ran only for a fenced mount. A lease proves that the catalog has the head, but says nothing of the store.

**First fix.** The last check of an unmount had the leader read one byte of each pack that the head has beyond the base. That missed [a truncated pack](unmount-check-misses-lost-pack.md),
changed bytes, and a copied-up file that still refers to the base's pack. [A restore](restore-overwrites-lost-pack.md) had no check. The only remedy was an import under a new name.

**Fix.** Before an unmount, a restore or an advance removes saved files from the layer, the host reads their objects from the store or the servers' staging files, and compares the digests.
It lists them from cached nodes and merges neighbours, so a small pack still costs one GET. A loss gives `unsaved_changes`, and the mount's next checkpoint stores the whole layer again, reusing no object.
`unmount --checkpoint` does both in one call.

| Objects of the head | Read | Why |
|---|---|---|
| Files that the layer has | Yes | Also with the base's content, since the layer may be the last copy of that |
| Others in this workspace's packs, unless the base has them | Yes | A checkpoint has moved them there |
| The rest of the base | No | The layer has no copy, and a fleet's unmounts would all read the same packs |
| Those that this call has uploaded | No | They were just read back or staged. A job with one `unmount --checkpoint` and only new contents reads nothing |
| Those that a repair left in older packs | No | The layer cannot replace them, so the rejection would never end |

Uploading the lost pack again was not built: a pack also holds bytes that the layer no longer has, and a key is never written with two values.

Only a definite loss rejects the call. Requiring the store would stop all unmounts in an outage that staging is meant to hide.
So an unmount whose check is incomplete succeeds, but its layer stays until a later check is complete, also across a restart. A loss then keeps it for a rescue.

Two faults of this fix have their own files: [every fork read the base](unmount-downloads-base.md), and [an unreadable pack](unreadable-pack-rereads-layer.md) held a layer for good.

The check of an unmount has since [moved behind the call](../unmount-reads-after-the-call.md), so a loss that is not yet known keeps the layer instead of rejecting the call.

**Cost.** An unmount downloads what earlier checkpoints stored of its layer, and the base's copy of each file that was copied up unchanged. While the store hangs, it waits 5 s, and the layer holds its space.
The checkpoints between the loss and the repair stay corrupt. A repair that is too large to stage is `unavailable` in an outage, in place of a checkpoint that is known to be corrupt.

**Tests.** `TestUnmountKeepsTheLastCopyOfALostPack`, `TestUnmountKeepsTheLastCopyOfAnOverwrittenPack`, `TestUnmountKeepsACopiedUpFileWhoseBasePackIsLost`,
`TestLayerOfAnUnmountInAnOutageIsKeptAfterALoss`, `TestLayerOfAnUnmountInAnOutageIsDeletedAfterIt` and `TestUnmountAndRestoreReadOnlyThePacksThatTheyNeed`.
