# In a burst of forks beside 60 jobs, new workspaces stayed visible to those jobs, and each fork took a second of CPU time

## How it showed

A model tester ran 60 jobs with a job path, and 30 forks at once on four cores. The forks took 5 to 34 s, and all 30 heads held writes of other workspaces' jobs. Nothing was logged.

## Cause

The [hiding of later workspaces](new-mount-briefly-visible-to-job.md) read three mount tables for each job and each fork. Each table has every job's anchors, so a fork cost the square of the number of jobs.
Its timeout of 5 s was meant for a job's stalled mount, but covered all of the work, and the overlay was attached when it ended.

## Fix

The timeout covers only the lookup of the mount point, which is the one step that a job can stall. The host's table is read once for a fork, and four jobs are covered at a time.
A job's table is read until it has shown its runner's mount points and no peer of them. After that the daemon covers by path, and reads the table only if a path does not lead to the placeholder.
A mount that is not shared reaches no running job, and costs one table.

## Failed attempt

Reading the host's table only once left about 830 ms of CPU time a fork. The jobs' own tables were most of the cost.

## Cost

The same script, on all cores of a machine at a load of 150, took 160 to 230 ms of the worker's CPU time a fork. Single forks took 0.14 to 0.85 s, and the burst of 30 up to 3 s.
8467e9d hid nothing, and took 30 ms and 0.12 to 0.22 s there. What remains is a thread and a mount for each job.

## Tests

The last case of `TestLaterWorkspaceIsHiddenFromEveryProcessOfAJob` in `test/recipes`. The tester's reproduction passes. No test bounds the cost.
