# A plain `unmount` dropped extended attributes with only a warning.

A model tester showed this documented limit: a job set an attribute, an owner and a FIFO, and after `unmount` and `mount` all three were gone.

[The first design](../unsaved-metadata.md) rejected counting them as unsaved, because no checkpoint could clear them. It overlooked excluded files, which have the same property and a flag to give them up.

An entry with an attribute that a job set, an ACL or a file capability is now listed among the excluded changes, and `unmount` needs `--discard-excluded`. It costs nothing, since each node has its subtree's losses already.

Owners and FIFOs still only warn. A FIFO holds no data, and counting owners would fail every `run` in which root unpacks a tar.

`TestExtendedAttributeIsUnsavedAndOwnerIsNot` shows it. The tester's reproduction passes.
