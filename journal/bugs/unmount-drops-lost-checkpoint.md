# After a restore of the catalog, `unmount` and a drain deleted the last copy of a checkpoint

**Found** by a model tester who followed the runbook, once with a mount at a checkpoint newer than the backup, and once with a staged pack that `cluster recover` lost. `status` listed no change, and a plain `unmount` succeeded.

**Cause.** "Saved" meant equal to the head that the host remembered. Nobody asked whether the cluster still had that head.

**Fix.** Before a layer with no lease goes, `ConfirmCheckpoint` must say that its head is retained or pinned, and intact. The leader audits it on demand. Otherwise the unmount gives `unsaved_changes`, and `status` adds the reason.
The last scan of an unmounted layer had the same gap, and now keeps the layer.

**What failed.** With the first version, `TestCatalogRestoreUnderLoad` found a mount whose head was lost during its replay of earlier restores. It could neither become ready nor be removed, so each repetition of the call gave `outcome_unknown`.
Returning it as fenced was wrong too: the same test then saw the replay's `.tine-restore-…` directory in it. Such a mount has published nothing, so it is now removed unless a process has written to it, and the call gives `fenced`.

**Cost.** The unmount of a fenced mount needs the control service, and a server of this release. A mount whose pins are gone, and whose head was then deleted or trimmed, needs `discard` too.

**Tests.** `TestLastCopyOfALostCheckpointGoesOnlyByDiscard` and `TestMountWhoseHeadIsLostDuringItsReplayEndsFenced`. The tester's reproduction passes in both cases.
