# A running job can reach another workspace for a moment while that is being mounted.

The model that [hid later workspaces](later-workspace-visible-to-job.md) listed this. The overlay propagates into the job's namespace as it is attached, and the daemon covers it only afterwards.

**Open.** Covering the path first was not tried. The kernel would put the overlay beneath that cover, but every failed mount and every unmount would then have to remove a cover from each job.

`TestWorkspaceIsHiddenFromARunningJobWhileItIsMounted` shows it, and is marked as expected to fail.
