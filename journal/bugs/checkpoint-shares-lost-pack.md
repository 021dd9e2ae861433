# A checkpoint or rescue was acknowledged that shared a lost pack of another checkpoint, although its layer had those bytes.

A model tester deleted the pack of one workspace, and installed the same files in an intact fork on the same host. `unmount --checkpoint` uploaded 2.5 KB, removed the layer, and was corrupt.
The tester also showed it for the rescue of a mount whose head had lost a pack. Release 0.2.0 has the bug too.

**Cause.** As for [an import](import-inherits-lost-pack.md). A large checkpoint shares objects with the host's latest large checkpoints, and a rescue with the mount's head. Their trees came from the cache, and nothing read the store.

**Fix.** A build that has used such a reference reads from the store every object that its own head or base does not have at the same path and location.
After any error, or 10 s in which the store serves nothing, it is built again without references. Comparing digests would not do: a directory of the reference can hold its own copy of an unchanged file.

**Cost.** Sharing now downloads what it saves from being uploaded. In a store outage nothing is shared, so a large checkpoint that sharing would have made small enough to stage is `unavailable`.

**What remains.** A checkpoint does not test its own head, its base, or the target of a restore. It inherits what the store has lost of those, as any fork does.
So does an advance, which keeps the checkout's unchanged files: one to a repaired trunk is still corrupt, or fails as `corrupt`. Fork the repaired trunk instead.

**Attempt.** [The check of an unmount](unmount-drops-lost-pack.md), with its repair, was put before every checkpoint. The test below then passed. But 100 checkpoints of one new file each sent 2,500 reads in place of none,
and the number grows with the layer. A store that limits Tine to about 220 checkpoints a second cannot take that, so it was taken out. No checkpoint can learn of a loss without reading the store.
The layer keeps the bytes meanwhile, and the unmount or restore that would remove them finds the loss.

**Mitigation.** The [scrub](../scrub.md) now finds the loss within a stated time and marks the head. The catalog then rejects the next checkpoint, and the host stores its whole layer again.
Until then the inheritance stays, and no complete fix exists: the store can lose a pack just after any check.

**Tests.** `TestCheckpointRepairsAHeadThatTheScrubHasMarked`, `TestCheckpointSharesNoLostPackOfAnotherWorkspace` and `TestRescueSharesNoLostPackOfItsHead`.

`TestCheckpointOntoAHeadWithALostPackIsIntact` shows what remains, and is expected to fail.
