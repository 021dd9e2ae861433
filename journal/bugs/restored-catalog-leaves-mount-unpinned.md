# A mount that a restored catalog lacked got no pin, and its base was collected

**Found** by a model tester. A fork was newer than the backup, and its host returned after `resume-gc`. The next import trimmed the trunk, and the mount could be neither read nor rescued.

**Cause.** A reconciliation called the mount unknown and wrote nothing, although the catalog still retained what the mount showed.

**Fix.** A claim names its head and base, and the command that finds no row pins those that are still retained or pinned. The base of a lost fork is in a lost workspace, so the search goes on by digest,
and compares a hash of the root: equal digests may have different packs. The mount stays fenced. A call after the reconciliation would have left a gap for the collector.
The same now happens after `remove-host --lapsed-for`, on an old disk, and under a new host id.

**Cost.** A claim grows by about 55 bytes for each of the two. Such a mount keeps the workspace that it pins from expiring.

**Tests.** `TestMountThatARestoredCatalogLacksKeepsItsBase` and `TestUnknownMountPinsACheckpointWithItsRoot`. The tester's reproduction passes.
