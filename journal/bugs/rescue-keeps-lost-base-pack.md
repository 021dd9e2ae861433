# The rescue of a copied-up file referred to its base's lost pack, although the layer had the bytes

A model tester suspected this for a daemon that restarts after a rejected unmount. It needed no restart: a rescue with no earlier unmount was acknowledged and failed `verify`, and a discard would have removed the last copy.

**Cause.** A rescue stored everything again only if [an unmount's check](unmount-drops-lost-pack.md) had found the loss, which the mount keeps in memory.

**Fix.** A rescue runs that check itself.

**Cost.** A rescue downloads what the head has of its layer, and waits 5 s for a store that hangs.

**Test.** `TestRescueStoresACopiedUpFileWhoseBasePackIsLost`.
