# Two hung packs gave `EIO` for the files of other packs

A model tester found this regression of [the fix for queued loads in an outage](outage-reads-queue-for-minutes.md). The store hung on the GETs of two of 20 resident packs, and 7 to 12 of 20 reads failed, with the error of another pack.

**Cause.** The two loads held both of the loader's slots, so the host sent few other requests. The store had then served it nothing for 2 s, which the loader took for an outage.

**Fix.** A read whose queued load ends with another's error checks the host's probe of the store, and reads its own range if that succeeds. A load that has read for 15 s starts the probe, so an outage fails reads no later than before.
The pack reader's own distinction was not used, because it also reports an outage after three failed keys of one pack.

**Cost.** A timer for each load, and a probe when one is slow.

**The fix is incomplete.** In two runs only the hung packs' reads failed. A second model tester then saw 12, 15 and 2 of 20 fail, at a load average of about 90.
Its guess is that the probe waits in the limiter behind the hung GETs. That is unconfirmed, and no test forces it yet.

**Not changed.** The other reads still wait until the first hung load fails: 72 and 102 s in two runs. Releasing them at a stall would send ranges to a store that is only out of bandwidth.

**Test.** `TestHungLoadsFailNoReadOfAQueuedLoad`.
