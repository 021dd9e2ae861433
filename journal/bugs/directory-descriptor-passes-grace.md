# After `umount --lazy`, a job that held only a directory descriptor wrote past the grace window while the daemon was dead or paused

A model tester found it in the last hour of work.

**Cause.** The watchdog found a detached overlay by writable files, mappings and working directories only. It was seen without the BPF deadline, and the writes stay local. Both releases have it.

**Attempt.** A build whose search of `/proc` also reports directory descriptors passed the test below, but was not kept. With a stale link, it took an unattached tmpfs that had reused the device number for the overlay,
because no mount table shows such a mount. Every worker holds unattached mounts for a moment, so a watchdog would stay and flag layers that nothing uses.
The search would also examine every read-only descriptor of the machine, which can wait for a lock of another filesystem.

**Fix.** [The overlay registry](../overlay-registry.md) replaces the search.

**Test.** `layer.TestSealStopsChangesThroughADirectoryDescriptorOfADetachedOverlay`.
