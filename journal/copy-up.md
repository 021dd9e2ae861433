# The cost of copy-up

## Problem

`touch`, `chmod -R` and `cp -al` of a snapshot's files were 54 to 570 times slower than in a directory. Moving layers to one filesystem left that at 72 to 252 times.

## Where the time goes

1,000 files of 4 KB on a tmpfs under a bare overlay, whose upper directory is on ext4 on a loop device. Ranges over three alternating runs in ms, at a load of 100 to 170.

| | `touch` | `chmod -R` | `cp -al` |
|---|---|---|---|
| Plain directory | 13 to 18 | 13 to 17 | 22 to 31 |
| Overlay | 3,562 to 4,650 | 3,942 to 6,553 | 3,331 to 7,763 |
| With ext4's `fast_commit` | 1,938 to 5,497 | 2,541 to 5,539 | 2,313 to 5,541 |
| With `volatile` | 72 to 139 | 80 to 93 | 109 to 152 |
| With `metacopy=on` | 3,957 to 5,653 | **68 to 80** | **107 to 114** |

So 97% is one `fsync` for each copied file. The kernel needs it, or a power loss could replace a snapshot's file by an empty copy.

- `volatile` removes it together with the job's own `fsync`: none of 50 synced files survived a power loss. The option `fsync=` of this kernel has no setting in between. It is now used for [forks that are discarded anyway](volatile-layers.md).
- `fast_commit` is within the noise, since the flushes remain.
- `metacopy` copies no data and so needs no `fsync`. It does nothing for `touch`, which opens the file for writing. **That target of 10 times cannot be met with an overlay.**

## Why metacopy was conditional

A file without its data needs a redirect when it moves or gets a link, and the kernel limits that path to `redirect_max`, 256 bytes by default. Past it `rename` and `link` of a regular file fail with `EXDEV`;
a test with a path of 263 bytes showed both. Programs handle that for directories, if at all.

The limit is machine-wide, so the daemon does not change it. The systemd unit raises it to 4,000, and a worker that finds that value turns metacopy on for new layers. The layer's record keeps the choice, because
such files cannot be read without the option. Snapshots with hard links always have it, since removing a name would otherwise copy the file.

The other price is that the later copy of the data sets the mtime, even if the job then writes nothing. I took that for a needless rebuild at worst.

## Why it is gone

That guess was wrong. A stale output that is moved, linked or given a mode, and then opened for writing by a tool that writes nothing, looks fresh.
And one hard link anywhere in a snapshot, which every cargo build has, brought `EXDEV` for regular files at the default `redirect_max`.

| Option | Verdict |
|---|---|
| Set the mtime back when the daemon is notified | The job has seen it by then, and the daemon cannot tell whether the job has written |
| Hold opens of such files with fanotify, and copy the content first | The mark would follow the `chmod` by a notification, and a program opens the file sooner |
| Hold every open | Reading takes 5 times as long ([database-mappings.md](database-mappings.md)), and nothing is held between two workers |
| `metacopy=off` (chosen) | ext4's results |

Only the last was built. Its price is one `fsync` and the content for each file. `rm -rf` of 1,000 files of 4 KB with two names each, in a bare overlay on a loop device,
took 2.9, 3.2 and 3.4 s instead of 0.36, 0.36 and 0.38, in alternating runs at a load of 60 to 80. `chmod -R` and `cp -al` are back at the table's second row.
089fe25 has the capture of files without content.

## Roofline, and what else was tried

`touch` of 500 files of 4 KB in a bare overlay on ext4 on a loop device. Three alternating runs in µs a file, at a load that rose to 180. The request counts come from the loop device, and do not depend on the load.

| Mechanism | µs a file | Writes | Flushes | Verdict |
|---|---|---|---|---|
| Plain directory | 11, 76, 11 | 0 | 0 | The target is about 110 |
| One synchronous write of 4 KiB to the host's disk | 204, 176, 214 | | | The roofline of any copy-up that syncs |
| **Today's options** | 3,354, 3,207, 4,412 | 3 | 2 | |
| `fast_commit` | 2,536, 3,177, 4,310 | 3 | 2 | The same requests and bytes |
| `data=journal` | 5,576, 3,558, 5,126 | 4 | 3 | More requests |
| The same with `journal_async_commit` | 8,960, 2,274, 4,924 | 4 | 2 | No gain |
| A buffered loop device | 2,801, 3,185, 4,794 | 3 | 2 | No gain |
| An image written in advance | 4,558, 10,433, 2,999 | 3 | 2 | No gain |
| `dioread_lock` | 2,654, 7,039, 3,498 | 3 | 2 | No gain |
| `data=writeback,journal_async_commit` | 2,794, 2,091, 1,949 | 3 | 1 | Unsound: a crash can expose another job's blocks |
| `nobarrier` | 1,315, 3,284, 1,963 | 3 | 0 | Unsound |
| `volatile` | 192, 197, 87 | 0 | 0 | Unsound, and only near the target |
| 16 processes at once | 616, 1,034, 906 | 1.5 | 0.44 | They share commits. Only the job can choose this |

The bottleneck is one journal commit for each file, in series. A single synchronous write already exceeds the target on this disk, so no option was changed.
