# Under `--keep-last`, a rejected restore trimmed its own target

**Found** by a model tester, who restored to the oldest retained checkpoint while a file was open for writing. The restore gave `unsaved_changes` and advised a retry, which gave `not_found`.

**Cause.** A restore first saves the mount, and that checkpoint pushed the target out of the history. The mount's pin kept the packs, but not the name.

**Fix.** The command that pins a target in the mount's own workspace also exempts it from `keep_last`, and the restore's own checkpoint ends that. The targets have a list of their own,
because the exemptions of overwritten checkpoints are sorted and drop their lowest first. Letting a mount name its pins would not have survived an unmount.

**What failed.** The fault suite's bound on a trimmed log fired on the target of a restore that was fenced. It now allows exactly the targets of failed restores.
Reading that bound showed a real leak too: the first version ended the exemption with a separate command, which a crash after a successful restore would have lost.

**Cost.** One more commit for a restore within a workspace that changes nothing. A workspace keeps up to 16 such targets, until `set --keep-last`.

**Tests.** `TestRejectedRestoreKeepsItsTargetUnderKeepLast` and `TestRestoreTargetOutlastsKeepLastUntilTheRestoreEnds`. The tester's reproduction passes.
