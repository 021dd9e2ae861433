# A job that shares its path has its own network, processes and per-user files, because build daemons know a tree only by its path.

**Problem.** A model tester ran two jobs of one checkpoint through sccache. The second job's client reached the first job's server, which compiled the first fork and overwrote its object file. Both exited with 0. Bazel and Gradle did the like,
and one job is enough if the user has started the daemon in the real checkout.

## Which isolation

A model's study wrapped the command in each combination, and ran sccache, Gradle, Bazel with its root in `HOME`, and Bazel with a live parent.

| Isolation | Failure |
|---|---|
| Network | Bazel gave wrong output, and killed its parent's server |
| Private files | sccache and Bazel gave wrong output |
| Network and PID | Bazel gave wrong output; Gradle timed out on a lock |
| PID and private files | sccache gave wrong output |
| Network and private files | Bazel killed its parent's server |
| All three | None |
| One job for each path, the others at their own | The daemon still serves the second job, and a virtualenv imports the wrong tree |

So all three were built, with an IPC namespace, which costs one flag. The tester's scripts for sccache and Bazel now pass.
So did two jobs beside a user's checkout with a live daemon, once each with Gradle 9.3.1, and with Bazel 7.7.1's root in `HOME` and in `/tmp`. The user's Bazel server kept its pid.

## The network

| Option | Result |
|---|---|
| pasta or slirp4netns | Another program to install. A prototype measured 0.6 to 3.3 Gbit/s for sending |
| gVisor's TCP stack in the runner | 5.8 and 2.9 Gbit/s in a prototype, 18 MiB for each job, and its init functions would run in every `tine` command |
| veth and NAT on the host | The fastest, but it changes the host's firewall and forwarding, and escapes rules that match the caller's user or cgroup |
| TPROXY in the job's namespace | Rejected by reasoning: `connect` would succeed before the real one has, which breaks loops that wait for a port, and the fallback from IPv6 to IPv4 |
| A TUN device whose TCP packets are reflected to a listener in the job's own namespace | Built. The kernel does TCP, and the runner swaps addresses and rewrites two ports |

On a machine at a load of over 100, one stream to a server behind a veth pair gave these figures in three alternating runs:

| | Send, Gbit/s | Receive, Gbit/s | `connect`, p50 |
|---|---|---|---|
| Host | 9.6 to 13.5 | 8.2 to 14.4 | 0.04 ms |
| Job | 4.1 to 5.5 | 3.3 to 5.0 | 0.44 to 0.52 ms |

The job has copies of the host's addresses, so a daemon that is reached by the host's name is private too. The init functions of the new imports take 2 µs.
A job can exit with data still in its sockets, which the kernel would have sent. So `run` waits for the relay to pass it on (`TestDataThatAJobSendsAsItExitsArrives`).

## The files

The first design was to discard all private changes and name them. That would end `run -- sh -c 'make >/tmp/log'`, so they are written back unless they are a program's state.

| Question | Choice | Why |
|---|---|---|
| Share the existing directories of `/tmp`, as those of `HOME`? | No | Daemons keep their sockets in directories such as `/tmp/tool-root`, which outlive them |
| Write back the hidden entries of `HOME`? | No | That would overwrite the state of the user's live daemon |
| Write back only their new files, to fill caches? | No | A new file can be half of a change, as a database's log is |
| Write back a daemon's directory in `/tmp`? | Only if it replaces no file | A process that outlives the command and uses the directory identifies it, with no list of tools. So does a host's process that writes to a replaced file, which a read lease reveals without a scan of `/proc` |
| Two writers of one file? | Keep both | An append and a replacement look alike afterwards |

The daemon makes the overlays, because in a user namespace overlayfs rejects a directory with a mount below it. They are `volatile`, since an unmount would otherwise sync the whole filesystem.

## The write-back lost files

A model tester ran `mv ~/notes ~/.backup/` in a job. The write-back judged each entry alone, so it applied the removal and discarded the destination, and `run` exited with 0.
A failed write or a SIGKILL between the two halves of any move did the same, and so did the truncation before an overwrite.

| Option | Result |
|---|---|
| Keep a removed file if a discarded one has its size and mtime, or its content | Misses `gzip <notes >~/.saved; rm notes`, and the failures |
| Apply no removal and no overwrite if anything is discarded | Nearly every build writes to `~/.cache`, so a second `make >/tmp/log` would leave the old log in place |
| Copy the discarded files to the user's directories | Each job would copy its whole cache or Bazel output root |
| Save the host's files in a backup first, and delete that last, only if all of the job was kept | Built. One rule covers discards, errors and SIGKILL. A removal costs a rename, an overwrite a copy, and an append a comparison. A job that both overwrites and discards leaves a directory behind |

No write-back can protect a source in a shared directory, such as `~/Downloads`, which `mv` removes at once. An old mtime would hint at a moved file, but unpacked archives have one too, and `cp` then `rm` has none.
So the daemon renames the upper directories instead of deleting them whenever something was not written back. That costs no copy, but needs a bound, since the layers share the disk. It is a mitigation: the files expire, and only root can read them.

The same tester renamed a prepared directory over one that the job had used. Its files have old ctimes, so they were overwritten. Treating every directory with a new ctime as another one would make conflicts
of parallel jobs that only add files to `/tmp/results`. overlayfs gives a merged directory the inode number of its lower one, which tells the two cases apart. That number is looked up again after the kernel
evicts the dentry, and the exact record, the `origin` attribute, needs root. So a backup from below a changed directory always stays.

`TestRandomOperationsKeepTheInvariantsOfTheWriteBack` runs random operations of a job and a host on real overlays, against the three invariants in the package's comment.

## What failed on the way

- The third nested `run` failed, because the kernel stacks only two overlays. The daemon now gives it the upper directories of the enclosing jobs as lower layers.
- An unbindable mount below `/tmp` failed the job, and one deeper down would have been missing without a word. The first guess was a race with its unmount. The job now clears that flag in its own namespace.
- An interactive dash exited with 2, because the caller's process group has no number in the PID namespace. A typed `run` now gives the command a group of its own and the terminal. In a script that would keep Ctrl-C from the script, so there only a command that is an interactive `sh`, `dash` or `ash` gets them, since it takes the terminal anyway.
  Behind a wrapper the status stays wrong. Giving every command the terminal and relaying Ctrl-C was rejected: a caller that reads the keyboard meanwhile would be stopped.
- The write-back removed the host's old files from a directory if the job had not seen them, to apply `rm -r out; mkdir out`. Rereading the code showed that this also hits a directory that the host has renamed into place. Such files now stay if the directory or one above it has a new ctime.
- In the run with Gradle, the job's JVM removed the host JVM's file in `/tmp/hsperfdata_root`, because it saw no such pid. Only the job's daemon kept that from being written back, so the test for a host's writer was added.
- The request for the descriptors had no timeout, and hung while the daemon had no worker.
- In a nested job every overwrite became a conflict. The write-back opened the enclosing job's file for writing, whose copy-up gave it a new ctime. The ctime is now read first.

## Three earlier caveats, tried again

| Case | With isolation | Without |
|---|---|---|
| One job at an imported path compiles through the user's sccache server | The checkout keeps its `main.o`, and the job gets its own | With `--no-isolation` the two are swapped |
| `run` is killed, and a child in its own session writes to a later workspace | No child survived in 8 runs | With `--no-isolation` and shared mounts it wrote there in 4 of 4, once the job's mount was gone. A job without a namespace can write to any chosen path, before the kill as after it |
| A job writes below `~/src/late`, which the host has mounted since | With shared mounts it gets `EROFS` in a workspace, and reaches a tmpfs. With private mounts the file is beneath the mount, and shows after the unmount | The same with `--no-isolation` |

A model tester reported the last as a hidden write. It is what any mount namespace does when no mount propagates, and no byte is lost.
`TestDaemonServesOnlyOneOfTheTreesAtAPath` and `TestKilledRunLeavesNoProcessOfAnIsolatedJob` cover the first two.

## What remains

A daemon whose socket and state are outside the private directories is still shared. Making the whole filesystem private would close that, at the price of every output appearing only at the job's end.
