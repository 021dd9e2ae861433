# A build daemon whose socket lies in a shared path builds its own tree for an isolated job

This bug is open. It is what [the isolation of jobs](../job-isolation.md) leaves.

**How it shows.** The user's daemon listens below `~/work`, or in a directory such as `/mnt/bazel`. A job at the checkout's path connects to it, and the daemon builds the user's checkout. The job's client exits with 0, and its fork has no output.

**Cause.** A socket with a path belongs to the filesystem and to no network namespace. The temporary directories and the hidden entries of `HOME` are private, and every other path is the host's.

| Option | Why it was not built |
|---|---|
| Make every directory private | Each output outside the fork would appear only at the job's end, and two jobs could share no file |
| Mask each listening socket at the job's start | It misses a daemon that starts later, or that takes its requests as files. It also cuts off a database or a container runtime, and nothing tells those from a build daemon |

**Mitigation.** `--private DIRECTORY`, or the daemon's state in the fork.

**Test.** `TestDaemonWithASocketInASharedDirectoryServesOnlyItsOwnTree` is expected to fail.
