# A symlink that was held open or watched ignored a read-only switch by flags, in both directions.

A model tester watched symlinks with `IN_DONT_FOLLOW` in a control outage, with a file open for writing. A watch of the symlink's directory or target has no such effect.

| The watch was added | Effect | In 0.2.0 |
|---|---|---|
| Before the switch | Without the BPF deadline, the symlink's mtime and owner can change past the grace window | Yes, for every symlink |
| During the outage | In the writable mount `rm` gives `EPERM`, until at most 4 s after the watch is removed | No |

**Cause.** [The flag of a symlink](symlink-changes-past-grace.md) changes only when the overlay loads its inode again. A watch pins that inode, so no eviction drops it.

**Without BPF no fix can exist.** No call changes the flag of a loaded symlink, and the watch belongs to that very inode.

| Option for the second effect | Why it lost |
|---|---|
| Replace the symlink in the upper directory by a copy | Tried on a bare overlay on Linux 7.3. `rm` then succeeded, but the watcher got no event, against 3 for another symlink. That trades an error for a silently dead watch |
| Remove the job's watch through `pidfd_getfd` | By reasoning, the same for a watcher that does not add it again |
| Flag no symlink | Every symlink would again change past the grace window |

**Without BPF the flag stays**, although it causes the second effect, because the fault that it fixed was worse. That one let any `touch -h` or `lchown` succeed past the grace window, silently, in every mount with a writer.
This one needs a watch of the symlink itself that begins during an outage, gives an error, loses nothing, and ends with the watch.

**Fix.** [The BPF deadline is required](no-process-enforces-grace.md) by default, and with it no symlink is flagged. That ends both effects.

**The first effect depends on the kernel.** Its marked test passed in every run on one build of Linux 7.3, and so failed the suite. On a bare overlay of that build, with the attribute changed and the superblock reconfigured:

| The symlink is | Attribute set | Attribute removed again |
|---|---|---|
| Watched | `lchown` gives `EPERM` | Still `EPERM` |
| Held with `O_PATH` | `lchown` succeeds | Not tried |

So the watch does keep the inode, but not its dentry, and the next lookup of that kernel applies the attribute to the loaded inode. It only ever sets the flag. This is inferred from the behaviour, not from that kernel's source.
A descriptor keeps the dentry, so no lookup happens on any kernel.

**Test,** in the guests: `layer.TestDeadlineCoversAHeldSymlinkInBothDirections`.
