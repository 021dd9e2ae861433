# An import through a gateway read and sent excluded paths

A model tester found it. `tine import DIR main --exclude logs` failed with "changed while it was read" for a log that would not be saved. An unreadable excluded path failed it too, and an excluded `.env` was unpacked in the host's scratch directory.

**Cause.** Only the host applied the patterns.

**Fix.** The Go client, and so the command line, prunes its archive with the request's patterns and the host's matcher.

**A trap.** The host applies the workspace's patterns, of which a request may give a subset. With `*.env` and `!kept.env` stored, a request with only the first would have lost `kept.env` silently.
No call gives a client one workspace's patterns, so the host rejects such an upload: if the workspace has a negation, the request has no pattern or exactly the stored ones.

**Not changed.** A pattern that only the workspace has is applied on the host. [The SDKs](sdk-upload-sends-excluded-paths.md) still send everything.

**Test.** `TestUploadDoesNotReadExcludedPaths`, which fails without the fix.
