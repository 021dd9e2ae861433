# The write-back merges a store of several files that the host and a job have both changed

**Fixed for a store with a directory of its own; two cases are open.** It is what [the fix for companion files](write-back-pairs-foreign-wal.md) left, by the account of the model that wrote it.

**How it showed.** An isolated job compacts a table of a store in `/tmp` or `HOME`, while the host adds one. The job's manifest became a conflict path, but its removal of the old table was applied, so the host's manifest listed a missing file.
`rm -r` of a store whose log the host had appended to likewise left the log alone.

**Cause.** Names were the only evidence that files belong together, and those of a store such as LevelDB are unrelated.

**Fix.** Before it writes, the write-back scans each entry of a private directory. If the job has changed or removed several of the host's files there, and one conflicts, the host's directory stays as it is.
All that the job wrote in it goes to `NAME.tine-MOUNT_ID`. Names play no part.

| Option | Why not |
|---|---|
| Divert a directory at any conflict | It undoes [an earlier fix](concurrent-write-backs-discard-output.md): jobs that each add `result-N` and replace `latest.tar` would not find their results |
| Apply no removal or overwrite, but add the new files | LevelDB replays each log with a higher number than its manifest's, so a new file changes the store too |
| Divert only the directory of the conflict | git and PostgreSQL keep the file that conflicts in another directory than the data |
| Put each of the job's files beside its own path | `refs/heads/main.tine-ID` would be a branch whose objects have other names |

**Open.** A job that appends to one segment of a log and starts the next makes the same changes as the job with `latest.tar` and `result-N`, so its new segment reaches its path.
A store directly in `/tmp` or `HOME` is grouped only by name, because the files there belong to every program. The scan also precedes the writes, so a change of the host between the two is judged file by file.

**Cost.** The changed directories that the host has too are listed twice, and each of the host's files that the job changed or removed is checked twice. A new directory is not scanned.
Jobs that share two files in one directory now find their other results in the conflict path. Fork, mount and checkpoint are unchanged.

**Tests.** `TestStoreWithUnrelatedFileNamesIsNotMerged` and `TestJobRemovesNoPartOfAStoreThatTheHostHasChanged` failed before the fix. They imitate the files; LevelDB itself was not run.
`TestNewSegmentOfAConflictingLogDoesNotReachItsPath` is expected to fail.
