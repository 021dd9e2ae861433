# A running job can reach another workspace for a moment while that is being mounted.

## How it showed

The model that [hid later workspaces](later-workspace-visible-to-job.md) listed this, and a test that pauses the daemon after the attachment showed it.

## Cause

The overlay propagated into the job's namespace as it was attached, and the daemon covered it only afterwards.

## Fix

The cover now comes first. While any job has a mount namespace, the daemon mounts a placeholder on the path, covers its copy in each job, and only then attaches the overlay on the
placeholder. The kernel puts a propagated mount beneath whatever the receiver has at that mount point, so no job's lookup ever ends in it.

A job that starts meanwhile finds the placeholder in its own mount table, and covers it itself. With no job the daemon skips the placeholder, and the fork of the next job waits for those attachments.

A model tester suspected two more holes from reading, which went with the old mechanism:

- A failure to cover, such as `EMFILE`, was only logged. A shortage of descriptors or memory now fails the fork, or the attempt to attach an overlay again. The same holds for the anchors of a job path.
- The job that asked for a mount was remembered by the inode number of its namespace, which the kernel reuses. The record now has the mount ids of the jobs whose `run` is an ancestor of the caller.

An error that a job can cause is still only logged, and the daemon waits at most 5 s for a job's stalled mounts. Tine is no sandbox.

## Alternatives and wrong guesses

The first entry feared that every failed mount and unmount would have to remove covers. They stay, as they did before, until the directory is removed.

The kernel has no filter on propagation by path, so a namespace cannot receive the host's other mounts and none of the daemon's. Making the placeholder's copy private in the job was rejected from the
kernel's rules: its slaves, in namespaces that the job has created, would pass to the host's mount and get the overlay. Covering the bare directory misses a job that starts between the cover and the attachment.

## Cost

While a job has a namespace, each new mount has a placeholder beneath it, its path gives `ENOTCONN` for a moment before the fork returns, and the daemon reads three mount tables for each such job.
With no such job a fork takes a mutex three more times.

## Tests

`TestWorkspaceIsHiddenFromARunningJobWhileItIsMounted` in `test/recipes`, and `TestForkFailsIfItCannotBeHiddenFromAJob` in `test/e2e`. The reuse of an inode number and a failed anchor have no test.
