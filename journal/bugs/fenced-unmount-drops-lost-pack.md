# `unmount` of a fenced mount deleted the last copy of a pack that the store had lost

A model tester deleted a pack, took the workspace with `mount --force`, and unmounted the old mount. 0.2.0 has the bug too.

**Cause.** The search for lost packs ran only for a mount with its lease. A fenced one asked only the catalog, which learns of a lost pack only in the audit after a restore.

**Fix.** A fenced mount makes both checks. A pack that was collected, after a trim or a deletion, does not count as lost.

**Test.** `TestUnmountOfAFencedMountKeepsTheLastCopyOfALostPack`.
