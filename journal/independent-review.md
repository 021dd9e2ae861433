# Independent review

A model that wrote none of the code read `host`, `lease`, `requestlog`, `localdir`, `snapshot`, `layer` and `gc`, looking for broken
promises. Findings and severities are model-labelled. Each finding below had a failing test before its fix, except where it says otherwise.

## Findings

| Severity | Finding | Fix |
|---|---|---|
| High | A job that owns a parent of its mount point plants a symlink while the daemon is down. At the restart root mounts the job's files over any directory | 928aec5: the stored path is reopened one component at a time |
| High | After a catalog restore, a mount counted checkpoints newer than the backup as saved, so `unmount` deleted their only copy | 7da2139: a lost lease's head is what the catalog says it published, or else its base |
| High | A mount newer than the backup could never be rescued: Publish refused its base four times | 7da2139: each refusal drops a source, and the last attempt uploads the whole mount |
| High | Only a started worker enforced the grace deadline. With an unreadable certificate, writes went on for the test's 60 s at a grace of 4 s | bf1215e: a worker that cannot start seals the layers before it exits |
| High | Two sparse files of 1 TiB took the daemon to 8.6 GB, and their checkpoint to 10 s. Any job can make them | 3c05864: the index is built as a stream. One such file allocated 6.2 GB, and now under 128 MiB, with the same digest |
| Medium | `unmount`, `discard`, `fork` and `mount` with another call's request id reported success and did nothing. A repeated `run` said "saved" and left its changes unsaved | bd76f04: the log and the record hold the kind and subject of the call |
| Medium | A restore stopped half way after a power loss | f86558c; see below |
| Medium | With `--exclude`, the first capture after a restart brought back a directory that the job had deleted | 0cbf1db: an excluded path is taken from the head, not the base |
| Medium | A mount with a damaged record stayed writable with no enforcement. No command listed or discarded it | df270ec |
| Medium | `import --exclude` into an existing workspace uploaded the excluded files | bd76f04: refused |
| Low | `status` read through a layer that `discard` had closed | dec563c |
| Low | A stopped restore left directories with owner root and mode 0700 | f86558c |
| Low | A repeated `restore` gave `not_found` once its mount was gone. One that a discard or takeover ended said that the daemon would finish it | bd76f04, ab6d2e1 |
| Low | On two cores the race test once saw a store error in place of `fenced`. The likely cause is that `gc` aborts the uploads of a fenced attempt; it did not recur | A failed build now confirms the lease |
| Low | A large file's index node could be reused after its chunks were rewritten, which kept the old pack alive. Found by reading; it has no test of its own | 3c05864 |

Most lay where two features meet that were each tested alone: restore and power loss, exclusion and restart, rescue and backup.
The main path gave nothing: pjdfstest, fsx, a full disk and a store outage passed at the first try, but for two error messages.

## A restore after a power loss

ext4 commits a rename within 5 s and writes the file's data within 30 s. Its flush on rename does not cover `RENAME_EXCHANGE` or a new name.
The resumed restore found files with the target's name and mtime but not its data, took them for a job's writes, and stopped.

| Option | Verdict |
|---|---|
| `fdatasync` each file | A journal commit per file, in every restore. Not measured; a layer's sync takes 3 ms |
| `sync_file_range` | It acts on the overlay's own mapping, which is empty. Not tried |
| Recognize the partial file (chosen) | Free unless there was a crash. It has the target's mode and mtime, and each byte is the target's or zero, so it holds nothing to lose |

## Rejected suspicions

| Suspicion | Why it is safe |
|---|---|
| Racing commands leak descriptors, goroutines, pins or images | 720 random commands from six clients on one workspace leave none, and the store ends empty (`TestRacingCommandsFailClearlyAndLeakNothing`) |
| A daemon cannot start, or a discard cannot run, on a full disk | The request log is preallocated, the probe's volume is in memory, and a discard only deletes. Tested |
| A renewal extends the deadline over a lease that it reports lost | Lost leases are marked under the same lock, and `mayWrite` reads the deadline first. By reading |
| A lost Publish reply makes `unmount` miss changes | It confirms the lease first, which waits for a reconciliation. By reading |
| A late narrowing drops a reference that a newer checkpoint needs | Only references up to the view's index are replaced, and Publish refreshes the index. By reading |
| The collector takes a running upload for an orphan | An attempt is closed only by a newer epoch, the end of the lease or a later publication. By reading |
| A reused reference is missing from Publish's sources | Every reuse passes through `recordUse`. By reading |

## Fixed after the review

| Finding | Fix |
|---|---|
| A worker that died by a panic or a signal at every start did not seal; only one that returned an error did | The supervisor seals; see [worker-replacement.md](worker-replacement.md#who-keeps-the-grace-deadline) |
| A fork that took over a second while the daemon stopped could attach after the other mounts were detached | A gate that the shutdown closes. Reading for this also showed that a refused unmount could attach a mount again |
| A control socket's directory was reopened by path after a restart, so a job's symlink made root create it elsewhere | The path is resolved once, before the mount, and then opened with no symlink. The same symlink also made `discard` delete another job's socket, and one inside a snapshot worked with no restart |
| `--label`, `--keep-last` and `--ttl` of an import into an existing workspace were ignored | They are set after the checkpoint, under a derived request id. Refusing them would break a hook that repeats one command line |

## A mistake in measuring

`fsx -c` drops the machine's page cache at every reopen. Two runs with it disturbed a shared machine for about 15 minutes in all
before this was noticed. The published runs do not use it.
