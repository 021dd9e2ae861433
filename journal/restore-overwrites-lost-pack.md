# A restore overwrote the last copy of a pack that the store had lost, and still does in a store outage.

A model tester deleted a pack of `job@1`, whose mount still had the bytes. `unmount` was rejected, but `restore job job@0` succeeded with no warning.
Once the cache had dropped the pack, a restore of `job@1` gave `corrupt`. Release 0.2.0 does the same.

**Cause.** Only an unmount ran [the check of the head's packs](unmount-drops-lost-pack.md). A restore's first save found no change, and trusted the head. So did `advance --force`.

**Fix.** Both run that check between their save and their intent. It leaves out each file and directory that the target has with the same content, since those stay in the mount.
A loss gives `unsaved_changes`, and nothing is restored. The save of the repeated call stores the layer again, so the mount can still be rolled back, and its earlier files are in that new checkpoint, which a warning names.
The checkpoint that lost the pack stays corrupt. So the tester's script, which restores `job@1` at the end, still fails after a rejected unmount; with `job@2` it gets the file back.

**Cost.** A restore downloads the saved files that it replaces, unless its own save has just uploaded them. While the store hangs, it waits 5 s.

**What remains.** A store that is down cannot say what it has lost, and a restore during the outage removes the files unchecked. Rejecting a restore whose check is incomplete was built.
It fails every rollback of a stored file in every outage, although [staging](../docs/staging.md) promises those, to guard against a store that is both down and has lost data. It was taken out again.
An unmount can keep its layer for a later check. A restore would have to keep the replaced files in the layer, where they count against its quota; that was not built.
The same holds for [a pack that fails with an error](unreadable-pack-rereads-layer.md) in place of "not found".

**Tests.** `TestRestoreKeepsTheLastCopyOfALostPack` and `TestAdvanceKeepsTheLastCopyOfALostPack`. `TestRestoreInAnOutageKeepsTheLastCopyOfALostPack` shows what remains, and is expected to fail.
