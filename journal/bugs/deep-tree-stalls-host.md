# After a worker's restart, `find` in one deep tree stalled every mount of the host

Found by a model tester. A layer had 20,000 directories at depth 2,000. After the `find`, which took 0.7 s, another mount's `checkpoint`, `status` and `fork` timed out.

**Cause.** To route an event to its layer, the watcher walked `..` from the event's directory to the volume's root, and cached only that directory. The cache is empty after a restart,
so the `find` cost 40 million steps, under the mutex that every scan needs.

**Fix.** The walk stops at the first ancestor whose layer is cached, and caches those that it passes. The cache keeps its bound, and now also holds ancestors that had no event.
The work of one drain still has no bound of its own, but it follows the number of directories, not their number times their depth.

**Test.** `watch.TestWalkToALayerCachesAndUsesAncestors`.
