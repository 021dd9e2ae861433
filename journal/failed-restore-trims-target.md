# Under `--keep-last`, a rejected restore trimmed its own target

**Found** by a model tester, who restored to the oldest retained checkpoint while a file was open for writing. The restore gave `unsaved_changes` and advised a retry, which gave `not_found`.

**Cause.** A restore first saves the mount, and that checkpoint pushed the target out of the history. The mount's pin kept the packs, but not the name.

**Fix.** The command that pins a target in the mount's own workspace also exempts it from `keep_last`, and a second one ends that after a success. The targets have a list of their own,
because the exemptions of overwritten checkpoints are sorted and drop their lowest first. Letting a mount name its pins would not have survived an unmount.

**Cost.** One more commit for a restore within a workspace. A workspace keeps up to 16 such targets, until `set --keep-last`.

**Tests.** `TestRejectedRestoreKeepsItsTargetUnderKeepLast` and `TestRestoreTargetOutlastsKeepLastUntilTheRestoreEnds`. The tester's reproduction passes.
