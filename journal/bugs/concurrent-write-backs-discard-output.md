# Isolated jobs that end together discard each other's output

## How it showed

A model tester ran four jobs that each wrote `/tmp/ci/result-N` and replaced `/tmp/ci/latest.tar`. When they ended together, 30 to 33 of 60 results were missing, with exit status 0 and `/tmp/ci` named as discarded.
In a wider test, 4 of 1,600 jobs lost a write with no path named.

## Cause

Write-backs excluded each other only for one file at a time, and only while updating it in place. One that held `latest.tar` open looked like a daemon to the others, which then discarded the whole directory.
The silent loss, by reading: one job updated a file while another moved that to its backup, which it later deleted.

## Fix

([A record lock](write-back-waits-for-foreign-flock.md) has since replaced `flock`.) A write-back holds `flock` on the host's private directory, and a shared one on each ancestor, since one job's `TMPDIR` may lie in another's `/tmp`. It takes none where it has nothing to write.
Any program can hold such a lock, and a runner can be stopped, so after a minute the write-back proceeds and keeps its backup. An update in place also checks that the name still leads to the file that it has opened.

Afterwards 0 of 60 results were missing, and 0 of 1,000 jobs of the wider test lost a write.

## Cost

Write-backs of one directory run one after another, with up to 50 ms between them. Under `flock /tmp tine run …`, a job that writes to `/tmp` ends a minute late.
After the timeout a job can still take another for a daemon, and then names and retains what it discards.

## Tests

`TestWriteBackWaitsForAnotherInTheSameDirectory` and `TestWriteBackKeepsItsBackupAfterTheLockTimeout`.
