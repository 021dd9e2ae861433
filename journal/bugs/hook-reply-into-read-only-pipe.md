# A job makes the daemon write text of its choice into a pipe that the job may only read

## How it showed

A model tester found it. The job ran the fsmonitor hook with `>&0`, where its standard input was root's pipe. Root then
read the job's file names from that pipe.

## Cause

The daemon reopened descriptor 1 for writing, as root, and checked only that it was a pipe.

## Fix

It also reads the descriptor's fdinfo, and requires a write mode together with the inode and mount id of the pipe that
it has pinned. One read of fdinfo describes one open file, so a `dup2` between the two steps is noticed.

## Alternatives and wrong guesses

`pidfd_getfd` gives the same certainty, but needs the right to attach with ptrace, which Yama can deny even to root. The
`ino` field exists since Linux 5.14.

## The same mistake elsewhere

No other code in `gitmount` opens a job's descriptor for writing.

## Cost

Two small reads of `/proc` for each query.

## Tests

`TestReplyGoesOnlyIntoTheWriteEndOfAPipe` in `internal/gitrepo/gitmount`. The tester's reproduction passes now.
