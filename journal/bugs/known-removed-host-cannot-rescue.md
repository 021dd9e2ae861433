# After `remove-host --lapsed-for` and a collection, even the layer's own files cannot be rescued

A model tester removed a lapsed host, deleted its fork's source, and brought the host back with a cold cache. `rescue` failed as `corrupt`.

**Cause.** The removal ends the pins, as it must, and a rescue needed every tree and file of the base.

**Fix.** If a rescue fails because data is corrupt or gone, it runs again and omits what it cannot read. The layer's files are whole copies, so all of
them are saved. A warning says that the result is incomplete, and names paths. An outage of the store is still an error, and the mount stays, so the
rescue can be repeated after a repair.

**Cost.** That second pass reads the base's files twice. It also saved hard links as separate files, [until later](rescue-splits-hard-links.md).

**Test.** `TestRescueKeepsTheLayersFilesWhenItsBaseIsCollected`. The tester's reproduction passes.
