# After `umount --lazy`, a job that holds only a directory descriptor writes past the grace window while the daemon is dead or paused

A model tester found it in the last hour of work. No fix was built, for lack of time.

**Cause.** The watchdog finds a detached overlay by writable files, mappings and working directories only. It was seen without the BPF deadline, and the writes stay local. Both releases have it.

**Test.** `layer.TestSealStopsChangesThroughADirectoryDescriptorOfADetachedOverlay` is expected to fail.
