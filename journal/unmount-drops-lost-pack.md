# After the store had lost a pack of a mount's head, `unmount` deleted the layer that still had those bytes.

A model tester suspected this from reading the code. It needs a store that loses what it has acknowledged and returned.

**Cause.** [The check of the head](unmount-drops-lost-checkpoint.md) ran only for a fenced mount. A lease proves that the catalog has the head, but says nothing of the store.

**Fix.** The last check of an unmount lists the packs that the head has beyond the mount's base, and has the leader look for each. The leader knows which are only staged, and under which key the others are.
A missing one gives `unsaved_changes`. `tine import` of the mount's path then saves the files.

Only a definite miss rejects the unmount. Every pack was confirmed before, and requiring the store would stop all unmounts in an outage that staging is meant to hide.

**Cost.** An unmount makes a call for each such pack, and the leader a GET for each that is stored. While the store hangs, it waits 5 s for those.

**What remains.** The check does not see changed bytes in a pack, or a loss while the store does not reply.

**Test.** `TestUnmountKeepsTheLastCopyOfALostPack`.

`TestUnmountKeepsTheLastCopyOfAnOverwrittenPack` shows what remains, and is expected to fail.
