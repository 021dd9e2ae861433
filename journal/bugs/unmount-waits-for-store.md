# In a store outage, an unmount waited until its timeout if the job had saved a file of 2 MiB

A model tester found this regression. `unmount`, `unmount --checkpoint` and a drain gave `outcome_unknown` after a minute, and the mount stayed writable. `run` exited with 125. 0.2.0 unmounts in a second.

**Cause**, from a dump of the goroutines. [The independent check](../independent-unmount-check.md) previews the layer, and the preview listed the reusable chunks of the head's copy of each large file. No cache has that list.

**Fix.** A preview stores nothing and needs only digests, so it hashes a large file without that list. A short timeout for the reads was not built: it would be paid for each file.

**Cost.** None. The tester's unmounts take 6 s, since [the check for lost packs](unmount-drops-lost-pack.md) waits that long for the store.

**Test.** `TestPreviewReadsNoPartOfALargeFile`. The tester's scripts pass for `unmount`, `unmount --checkpoint`, a drain and `run`.
