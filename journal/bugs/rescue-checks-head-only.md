# A rescue referred to a lost pack of the base, although the layer had the bytes at a path that no checkpoint had saved

A model tester deleted a pack of the base after a job had renamed the file's directory, copied the file, or put its content back. The rescue succeeded without a warning and failed `verify`, and a discard removed the last copy.

**Cause.** [The rescue's check](rescue-keeps-lost-base-pack.md) read the mount's head, but a rescue publishes the layer.

**Fix.** Every rescue stores all of the layer's files again. The check remains only to mark the rescue as a repair, which a digest then prefers.

**Cost.** A rescue uploads copied-up files whose content is unchanged.

**Test.** `TestRescueStoresAFileThatTheHeadHasAtAnotherPath` fails without the fix.
