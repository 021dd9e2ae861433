# After a restore, one failed backup lets the collector delete the packs of the newest backup

A model tester restored an older backup, and resumed collection on a store that rejected every PUT. The newest backup, which was of the lost history, lost three packs.

**Cause.** The collector required only that a backup had begun since the restore. That was meant to keep a full store collectable.

**Fix.** Until a backup of the restored catalog is complete, each cycle tries one, and leaves the orphans alone if it fails.

**Cost.** A full store needs room for one backup before it can be freed. Deleting an older backup makes that room.

**Test.** `TestRestoredCatalogIsBackedUpBeforeItCollects`. The tester's reproduction passes.
