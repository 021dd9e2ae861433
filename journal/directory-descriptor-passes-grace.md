# After `umount --lazy`, a job that holds only a directory descriptor writes past the grace window while the daemon is dead or paused

A model tester found it in the last hour of work.

**Cause.** The watchdog finds a detached overlay by writable files, mappings and working directories only. It was seen without the BPF deadline, and the writes stay local. Both releases have it.

**Attempt.** A build whose search of `/proc` also reports directory descriptors passed the test below, but was not kept. With a stale link, it took an unattached tmpfs that had reused the device number for the overlay,
because no mount table shows such a mount. Every worker holds unattached mounts for a moment, so a watchdog would stay and flag layers that nothing uses.
The search would also examine every read-only descriptor of the machine, which can wait for a lock of another filesystem. A fix needs an identity of the overlay beyond its number; none was built.

**Test.** `layer.TestSealStopsChangesThroughADirectoryDescriptorOfADetachedOverlay` is expected to fail.
