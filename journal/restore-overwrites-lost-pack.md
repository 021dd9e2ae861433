# A restore overwrites the last copy of a pack that the store has lost.

A model tester deleted a pack of `job@1`, whose mount still had the bytes. `unmount` was rejected, but `restore job job@0` succeeded with no warning.
Once the cache had dropped the pack, a restore of `job@1` gave `corrupt`. Release 0.2.0 does the same.

**Cause.** Only an unmount runs [the check of the head's packs](unmount-drops-lost-pack.md). A restore's first save finds no change, and trusts the head. From the code, `advance --force` does too.

**Not fixed.** There was no time for an attempt. The same check could run after that save. Each restore would then send a call for each pack, and a mount with a lost pack could not be rolled back.

**Test.** `TestRestoreKeepsTheLastCopyOfALostPack` is expected to fail.
