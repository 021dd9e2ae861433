# A restore overwrote the last copy of a pack that the store had lost

**Status:** fixed, in a store outage too.

A model tester deleted a pack of `job@1`, whose mount still had the bytes. `unmount` was rejected, but `restore job job@0` succeeded with no warning.
Once the cache had dropped the pack, a restore of `job@1` gave `corrupt`. Release 0.2.0 does the same.

**Cause.** Only an unmount ran [the check of the head's packs](unmount-drops-lost-pack.md). A restore's first save found no change, and trusted the head. So did `advance --force`.

**Fix.** Both run that check between their save and their intent. It leaves out each file and directory that the target has with the same content, since those stay in the mount.
A loss gives `unsaved_changes`, and nothing is restored. The save of the repeated call stores the layer again, so the mount can still be rolled back, and its earlier files are in that new checkpoint, which a warning names.
The checkpoint that lost the pack stays corrupt. So the tester's script, which restores `job@1` at the end, still fails after a rejected unmount; with `job@2` it gets the file back.

**Cost.** A restore downloads the saved files that it replaces, unless its own save has just uploaded them. While the store hangs, it waits 5 s.

**In an outage.** A store that is down cannot say what it has lost, and at first a restore then removed the files unchecked. The same held for [a pack that fails with an error](unreadable-pack-rereads-layer.md) in place of "not found".

| Option | Verdict |
|---|---|
| Reject a restore whose check is incomplete | It was built, and taken out again: it fails every rollback of a stored file in every outage |
| Keep the replaced files beside the layer until a later check passes | They count against the quota, hold up the unmount, need a kind of rescue of their own, and die with the host |
| Store the whole layer again, as after a loss | Any real layer exceeds what the servers stage |
| Store only the replaced files again (chosen) | The servers stage them like any checkpoint, so nothing is left to check later |

Before its save, the restore reads back the files of the head that it would replace. If that is incomplete, it changes the ctime of each of them, and saves with `StoresAllChanges`. So the checkpoint is an ordinary capture of one instant,
which has those files in a pack of its own. The check after the save skips what the call has read or stored. Only a complete check lets the restore go on, so a file that the save missed gives `unavailable`, and no loss.
An advance knows its target only after its save, and needs the store anyway, so an incomplete check makes it `unavailable`.

The first version saved, checked, and saved a second time. The fault suite rejected that: its model allows a restore one checkpoint before its own. The restore was changed, and not the model.

A wrong guess: the publisher dropped a save with no other change, because its digest equalled the head's. It now publishes every build with `StoresAllChanges`, as that field's comment already said.

**Cost in an outage.** The restore saves a checkpoint even if nothing is unsaved. A restore whose replaced files exceed the limit of a staged pack is `unavailable` at its timeout, and changes nothing.

**Tests.** `TestRestoreKeepsTheLastCopyOfALostPack`, `TestAdvanceKeepsTheLastCopyOfALostPack`, `TestRestoreInAnOutageKeepsTheLastCopyOfALostPack` and `TestRestoreInAnOutageStagesTheFilesThatItReplaces`.

## A repetition stored the files a second time

The fault suite, under the race detector, found a restore that had appended three checkpoints. All servers lost power after its first checkpoint, in a store outage. The repetition's check was incomplete again,
so it stored the same files once more. Nothing was lost, but one request id had two effects. A repetition whose head is already that checkpoint now only checks it.
Allowing a second optional publication in the suite's model was the other option, and would have loosened it. Test: `TestRepeatedRestoreInAnOutageSavesOnce`.

That fix was incomplete, and the fault suite showed the duplicate again. It recognized an earlier try only if that try may have taken effect. A try that saved the mount and then
ended in `unavailable` frees its id, so the next one saved again. The request log already kept such a try's resolved ref, and the restore now counts that entry too.
