# The write-back merges a store of several files that the host and a job have both changed

**Open.** It is what [the fix for companion files](write-back-pairs-foreign-wal.md) left, by the account of the model that wrote it.

**How it shows.** An isolated job compacts a table of a store in `/tmp` or `HOME`, while the host adds one. The job's manifest becomes a conflict path, but its removal of the old table is applied, so the host's manifest lists a missing file. The backup has that table.

**Cause.** Names are the only evidence that files belong together, and those of a store such as LevelDB are unrelated.

**Attempt.** Grouping by name fixed SQLite's case. Diverting every change in a directory with a conflict was rejected, because jobs that share a directory would find none of their results at their paths.

**Test.** `TestStoreWithUnrelatedFileNamesIsNotMerged`, marked as expected to fail. It imitates the files; LevelDB itself was not run.
