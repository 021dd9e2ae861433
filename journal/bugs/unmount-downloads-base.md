# Every fork that changed a large file of its base downloaded that file at its unmount

A model tester appended a line to a file of 64 MiB in each of ten forks. Each unmount uploaded 14 KB and read 64 MiB from the store. [The check of an unmount](unmount-drops-lost-pack.md) had introduced that.

**Cause.** The check reads every chunk of a file that the layer has, and no mount shared its result.

**Fix.** A host remembers for ten minutes the objects in other workspaces' packs that it found intact, up to 131,072. Skipping the base's chunks was rejected: the layer may be their last copy.

A mount of the workspace that wrote its base also read every directory that it had moved, which the layer does not have. The check now leaves out packs from before the mount there.

**Cost.** Each host still reads such a file once in ten minutes, and checks that start together may each read a range. A loss within those minutes goes unnoticed, as for the rest of the base.

**Undone in part.** The remembered results [lost data](unmount-trusts-old-check.md), so only checks that overlap now share a read.

**Tests.** `TestCheckSharesOnlyAReadThatBeginsAfterIt` and `TestUnmountDoesNotReadAMovedDirectoryOfItsBase`.
