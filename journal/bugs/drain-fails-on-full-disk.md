# `host drain --unmount` fails on a full disk, where the runbook advises it

## How it showed

A model tester found it. It returned `no_space` for `host.json.tmp`, and unmounted nothing.

## Cause

The draining flag needed a new copy of the host's record.

## Fix

After `ENOSPC` an empty file, `draining`, records it. Creating that file can fail too, so it is now
[created ahead and renamed](drain-fails-on-full-xfs.md).

## Alternatives and wrong guesses

A flag in memory alone would let a restarted daemon accept forks again.

## The same mistake elsewhere

Unmounts and discards already commit by a rename.

## Cost

An earlier release ignores the file, and so forgets such a drain.

## Tests

`TestDrainIsRecordedOnAFullDisk` in `internal/host/record`. The tester's reproduction passes now.
