# A read of a pack on which the store hangs takes over two minutes to fail

The model that fixed [the reads of the other packs](hung-packs-fail-other-reads.md) saw this: the store hung on every key of two packs, and their reads gave `EIO` after 132 to 141 s. Before that fix they took 72 s in one run. No byte is wrong, and a killed job exits.

Open, and no fix was built. A request's timeout runs only while the store serves its host nothing, so here each key uses up its own retries, and the search tries further keys after the first has failed.

A deadline from the read's arrival would bound it. But it would also fail reads that wait in the queue of a slow store, and the read of a pack whose good copy is under its third key.
It would have to count only the time in which a request of this pack is in flight without a byte.

Test, expected to fail: `TestReadOfAHungPackHasOneTimeout`.
