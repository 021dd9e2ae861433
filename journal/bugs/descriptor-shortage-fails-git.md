# While the worker has no free descriptor, git fails in every fork with "bad config line".

## How it showed

A model tester lowered the worker's limit. Plain reads worked, and git exited with 128, because its open of `.git/tine-config` got `EPERM`.

## Cause

The kernel creates a descriptor for each fanotify event as it is read, and denies the open if it cannot.

## Fix

The worker reads events only after it has found 32 free descriptors. Otherwise it finishes the opens that it is serving and closes the group, which makes the kernel allow the rest, as after the worker's death.
git then examines every file. Each mount is watched again once that is possible.

An open is still denied if all 32 descriptors go between the check and the read, which are consecutive system calls.

## Alternatives and wrong guesses

Reserved descriptors can be taken by any goroutine once they are closed, and are useless above a lowered limit. `FAN_REPORT_FD_ERROR` only reports the error. Waiting would hang git for the whole shortage.

## Cost

65 more system calls for each read of events.

## Tests

`TestGitWorksDuringADescriptorShortage` in `test/e2e`. The tester's reproduction passes now.
