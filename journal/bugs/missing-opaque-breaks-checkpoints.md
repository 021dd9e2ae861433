# After a `mkdir` in a full layer, `checkpoint`, `status` and `unmount` failed with `internal`.

A model tester found this by reading. An inherited ACL filled the new directory's inode, and the layer had no block for a further attribute. A later rename below it made every capture name an origin that the base lacks.

## Cause

Captures assumed that overlayfs marks each new directory in a merged one as opaque. For the kernel that is an optimization, and it ignores a failure.

## Fix

A directory without a redirect starts empty if the base lacks its origin, which is what the mount shows. A missing target of a redirect is still an error.
The other users of a lower path, in the policy, the excluded list and the hard links, accepted a missing directory already. It costs nothing.

`TestNewDirectoryWithoutOpaqueAttributeIsSaved` shows it. The tester's reproduction [now saves every checkpoint](../reruns-of-the-reproductions.md).
