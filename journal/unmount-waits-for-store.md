# In a store outage, an unmount waits until its timeout if the job has saved a file of 2 MiB

**Open, with no test and no attempt.** A model tester found this regression. `unmount`, `unmount --checkpoint` and a drain give `outcome_unknown` after a minute, and the mount stays writable. 0.2.0 unmounts in a second. A file of 600 KB does not show it.

A dump of the goroutines gave the cause. [The independent check](independent-unmount-check.md) previews the layer, and the preview lists the reusable chunks of the head's copy of each large file. No cache has that list.

The tester proposes to skip that listing, since a preview needs only digests, or to give its reads the short timeout that a checkpoint has in an outage.
