# A restore leaves a large git index alone

## The problem

The restore of one edited file in a git import of 2M files took 2.1 to 3.6 s, and left 286 MB in the layer. A restored file has a new inode and ctime, so the daemon gave git's index its stat data.
That took two scans of the stored index, its SHA-1, a copy into the layer, and another pass in the restore's checkpoint. A host's first restore also read every directory, to find the files that are newer than the restored one.

## Options for the index

| Option | Verdict |
|---|---|
| Overwrite the 40 bytes in place | The checksum covers the whole file, the overlay copies it up, and the checkpoint hashes it again |
| Write no checksum | Older libraries reject that, and the other two costs remain |
| No refresh | Safe, but `git diff-index` and `git apply --index` would take restored files as modified |
| Refresh when git starts | Chosen. The daemon already holds git's open of `tine-config`, to relocate the untracked cache |

The restore still compares the mount with its target, and notes the position of the change log. The later refresh leaves out each file that differed then or was written since, so it reads no file and needs no lock of the mount.
Hashing the files at that time was rejected: each advance would have read every tracked file of the layer.

The work is moved, not removed, if the next git compares stat data. It is removed for `git status`, which refreshes and writes the index itself, and for any number of restores with no git between them.
An index of up to 1 MiB, and one that the restore has replaced, is refreshed at once as before. The second lacks the mount's owner and its stored mtime until then.

**A wrong guess.** The first version left every `git status` to itself, and its test failed once. git compares whole seconds, so for a file that was restored in the second of its last write it kept the old nanoseconds.
The next checkpoint could not make that entry portable, and a later restore could not refresh it. Now only an index from an earlier second is left to git.

## The newer files

A git import gives its mtime to every directory above a file that it writes, so there no file is newer than its directory. The search skips an unchanged directory of such a base by its mtime.
Any other base still costs one walk on each host. Storing the newest mtime in each directory's entry would end that, and would change the format.

## Results

A git import of 2M small files, on a shared machine with a load average of 90 to 160, so times are only trends. CPU is the worker's. The old version ran once, and not in turn with the new one.

| Case | Before: time; CPU | After: time; CPU |
|---|---|---|
| One edited file, a host's first restore | 8.6 s; 10.7 s | 0.16 and 0.25 s; 0.10 and 0.16 s |
| Later ones | 4.7 and 5.2 s; 5.2 and 5.7 s | 0.09 to 0.21 s; 0.05 to 0.14 s |
| The same as a [chosen path](restore-of-paths.md) | | 0.19 to 0.50 s; 0.08 to 0.10 s |
| The next `git diff-files`, which pays the moved work | Not run | 4.3 s; 4.3 s, against 0.9 s; 0.05 s for a second one |
| After a `git status`, which writes another index | Not run | 9.6 s; 11 s |
| With 900 newer files in the trunk: first; later | Not run | 3.6 s; 8.3 s, then 0.8 s; 1.0 s. With `--mtimes=now`, 0.14 s; 0.10 s |

The first row less the second is the gain of the directories' mtimes, about 5 s of CPU, and the second is that of the index. The target of 0.1 s is not shown on an idle machine.
In a profile of the first two cases, more than a third of the CPU time scanned `/proc` for mount points and running builds, which follows the machine's processes and not the tree.

## What stands in the way

- **Another index.** The restore saves the job's index, stages the target's, reads the saved one back, refreshes the new one and hashes it for its checkpoint. No step of that profile has more than about a quarter. A restore of paths needs only the first, and a smaller index would shrink them all.
- **Newer files.** The default order of mtimes gives a new one to every file that the trunk changed later, and so costs the trunk's history up to its limit of 64 MiB of copies.
