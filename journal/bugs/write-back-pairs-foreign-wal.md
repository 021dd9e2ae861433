# The write-back put a job's WAL beside the host's database

## How it showed

A model tester's job inserted a row into a SQLite database in `TMPDIR`, and ended without closing it. Meanwhile the host committed 99 rows. The job's database became a conflict path, but its `-wal` was a new file and got its own name.
The next open applied that WAL to the host's database, which then had 1 row of 100.

## Cause

The write-back judged each name alone.

## Fix

Before it writes to a directory, the write-back groups the files that the job has written or removed there: names that extend another after `.`, `-`, `_` or `~`, and names that differ only in an alphabetic extension.
If one would conflict, all become conflict paths and no removal is applied. The suffix follows the common part, as in `results.db.tine-ID-wal`, so the job's database opens with its rows.

The mirror image lost data too, by reading: the host leaves its rows in a new WAL without touching the database, and the job's database replaces that. So a file counts as changed if the host has changed its `-wal`, `.wal`, `-journal` or `.journal`.

## Alternatives

| Option | Why not |
|---|---|
| Divert later names once a conflict has occurred | The file that conflicts may sort last, and the first is overwritten by then |
| Divert every change in a directory that has a conflict | Jobs that share `/tmp/ci/latest.tar` would find none of their own results at its path |
| Let any changed name of the host that extends a file count | `tine run -- go build -o /tmp/app \| tee /tmp/app.log` would leave the old binary |

## What remains

Names are the only evidence. A store whose files have unrelated names, such as LevelDB, was still merged file by file if the host and a job both used it, until [a later fix](write-back-merges-multi-file-store.md). The conflicts are named, and the backup has what the job removed.

## Cost

An unrelated file with a companion's name, such as `out.xml` beside a conflicting `out.log`, becomes a conflict path too. One more `stat` for each entry, and four for each file that is replaced or removed.

## Test

`TestCompanionsOfAConflictingFileDoNotReachTheirPaths`.
