# A clone that started while its original was stalled released the pins of the original's newer mounts

**Found** by a model tester, who started an older image of a paused host. A mounted workspace expired with its checkpoints, and its rescue gave `corrupt`.

**Cause.** A reconciliation releases every mount that it does not claim, and the replaced original never called again.

**Fix.** When the original learns that it was replaced, it [claims its checkpoints](restored-catalog-leaves-mount-unpinned.md) once under a new host id, `fenced-…`, whose session expires in the same command.
`cluster status` and the alert on expired hosts with mounts show it, and `remove-host` releases it.

Keeping every unclaimed mount when the instance id changes was the other option. A reboot and an old disk change that id too, and would leak the pins of each mount whose release was lost.

That left those mounts without pins [while the original was stalled](clone-releases-trimmed-base.md), so the other option was built too, with a time limit.

**Cost.** The operator removes one more host id after the rescue.

**Test.** `TestHostThatACloneReplacesPinsItsMountsAgain`. The tester's reproduction passes.
