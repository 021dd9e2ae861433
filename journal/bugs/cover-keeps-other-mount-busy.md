# A job that had another workspace's empty cover open made that workspace `busy`

A model tester found this with shared mounts and a job that root had started. The other workspace's `run` exited with 125.

`run` unmounted its copy of the overlay, and put the cover at the same mount point. The host's unmount propagates to whatever is mounted there, and the kernel counts its references.
`run` now mounts two covers. The unmount takes the lower one, which no path reaches, and the upper one stays until the directory is removed. So the job cannot write to the bare directory afterwards either.

The cost is one more mount for each workspace that root's job hides at its start. That job cannot mount at such a path itself while the directory exists, as a job of another user never could.

`TestJobInsideTheCoverOfAWorkspaceDoesNotKeepItBusy` in `test/recipes` shows it. The tester's reproduction passes.
