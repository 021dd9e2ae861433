# `host drain --unmount` removes the fork of a running `tine run`

## How it showed

A model tester found it. The job had changed to a directory outside its fork. Drain reported 0 mounts, the job's later
output reached no checkpoint, and the files of a `run --rm` were uploaded.

## Cause

Only the kernel's `EBUSY` said that a mount was in use, and `run` had nothing open in it.

## Fix

The mount's record names the process that asked for `hold_job_path`, as every `run` does. While that process lives, an
unmount by any other is `busy`. Drain neither saves nor unmounts a mount that has an owner process. `discard` still
works.

## Alternatives and wrong guesses

A descriptor that `run` holds open would leave gaps after the fork and before the unmount, would not exist for a nested
`run`, and would keep a dead overlay from being replaced after a restart. A daemon whose PID namespace hides `run`
cannot record it, and still relies on `EBUSY`.

## The same mistake elsewhere

A plain `tine unmount` had the same fault, and gets the same check.

## Cost

One read of `/proc/PID/stat` for each `run`, and an optional field `runner` in the record, which older releases ignore.

## Tests

`TestDrainAndUnmountLeaveARunningJob` in `test/recipes`. The tester's reproduction passes now.
