# After the service's return a mount was `writable` for an instant, and then `read_only` again

`TestGraceDeadlineStopsWritesToUnlinkedAndMappedFiles` failed once in four full runs: two writes failed after `status` had said
`writable`. The log had "the grace window is ending" with 1.96 s of a 4 s window left, just after the server's return.

## Cause

A renewal waits up to 3 s for a leader, and its deadline rightly counts from before that wait. With a 4 s window the switch to
read-only begins 2 s before the deadline. A renewal that had waited a little under 2 s therefore opened the window for a few
milliseconds, and the next renewal, 100 ms later, opened it again. An earlier fix had covered only a renewal that waited
longer than that. The default window of 2 min needs a paused host for the same effect.

## Fix

A closed window opens only for a renewal whose latency is under half of the open time, which is the condition for equally slow
renewals to keep it open. A late renewal still extends a window that is open. The latency is a property of the reply, not the
time of the check: a threshold on the remaining time would have let two goroutines disagree, and flip the mount again.

Counting the deadline from the renewal's last try was rejected. It would put the safety argument inside the control client's retries.

## Cost

After an outage, writes can resume one renewal later, about 100 ms.

Test: `TestRenewalThatWaitedForTheServiceDoesNotReopenTheWindow`.
