# Each job masks the whole mount directory, so a fork at a generated path visits no job.

**Problem.** A job's namespace inherited every workspace, and replaced each by two covers. The daemon entered every job to cover each later one, and each job added anchors for its path, which every other job copied.
A model's study counted about 3,000 mounts in one job's namespace beside 250 jobs, and 945 ms for `run --rm -- true`.

## Options

| Option | Result |
|---|---|
| Cover each workspace, as before | Mounts and visits grow with the jobs, so the host's total grows with their square |
| A template namespace in the daemon, which each job clones | A prototype took 0.4 ms at 1,000 jobs, against 3.8 ms for the next option. It was not built, for the reasons below |
| Clone the caller's namespace, detach the mount directory, and put one tmpfs there | Built |

A job must have its caller's view, and a template has the daemon's. The two differ for a caller in a container, under `PrivateTmp` or in another job. Where the host's mounts are private, a template also misses every mount made after it, such as a new disk.
A caller without root could not use it either: joining a mount namespace takes a capability in the user namespace that owns it, and Go's threads cannot join a user namespace. So the template would be a second path beside this one, to save about 2 ms at 500 jobs.
The daemon does keep a template, with only `/` and `/proc`, in which it [assembles a job's private directories](job-isolation.md).

## What was built

- The daemon bind-mounts `mount_dir` on itself. The copy is made private before it is attached. If the parent is shared, the kernel then gives it a new peer group, and namespaces that already exist follow that group. Changing the propagation after the attachment would cut those off.
- The job's tmpfs has a directory for its own fork and for its job path, so such a path needs no directory or anchor on the host. That also ended [the marks on the job paths of killed runs](bugs/discard-moves-parent-path.md).
- The runner gets its fork from the daemon as a descriptor. So a nested `run`, and one without root, no longer depend on propagation.
- A job's own `tine fork` must be visible to it. Attaching a copy in its namespace would have to be repeated whenever the overlay is replaced, and undone at the unmount. Instead such a mount goes into `.nested`, which every job keeps, and is covered like one at a chosen path.
- Jobs at one path share its anchors. The first version still had a set for each job, and `TestMountCountOfAJobDoesNotDependOnOtherJobs` failed on that.

## Measurements

Root ran `run --rm --at PATH -- true` and `fork` from the command line, 11 times each, beside idle jobs at the same path, with shared mounts. The machine's load was 118 to 254 on 32 cores, so only the trends count. `tine version` took 24 ms at a load of 114.

| Build | Jobs | `run`, ms: minimum, median, maximum | `fork`, median ms | Mounts in a new job |
|---|---|---|---|---|
| 0.3.0 | 0 | 80, 124, 209 | 47 | 33 |
| 0.3.0 | 50 | 245, 387, 603 | 94 | 533 |
| This one, isolated | 0 | 102, 116, 147 | 36 | 40 |
| This one, isolated | 250 | 99, 115, 149 | 45 | 40 |
| This one, isolated | 500 | 90, 122, 174 | 37 | 40 |

In 21 alternating runs with no other job, the medians were 72 ms at the fork's own path, 85 ms with `--no-isolation` and 96 ms isolated. Each `run` starts the program twice, which is half of that.
An isolated job's runner and init process have 13.5 MB of private memory together, against 6.6 MB for the runner before.

## What still grows

- The clone copies the host's mount table, and the job reads it once.
- A user namespace cannot detach what it inherited. The job of a caller without root keeps one mount for each other workspace beneath its tmpfs, though the daemon does not visit it.
- Each workspace at a chosen path is still covered in every job, and each distinct job path outside the mount directory has its anchors.
- A daemon that starts over existing mounts or placeholders does not bind the directory, since that would hide them. Until its next start without any, later workspaces arrive beneath each job's tmpfs.
