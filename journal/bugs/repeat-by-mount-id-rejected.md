# A repetition by mount id, or of `restore @N` after an unmount, was rejected

Found by a model tester. Both calls had been committed, and the errors advised running them again.

The request log accepted the mount's name and path as other forms of the first selector, but not its id. It now does.

The command line expanded `@N` by asking for the mount's status, which fails once the mount is gone. It now sends the short
ref in that case, if it has a request id, and the daemon takes the workspace from that id's record.
Always expanding in the daemon was rejected: the ref is part of the stored fingerprint, so a request from before an upgrade
would no longer match its repetition.

Test: `TestRepetitionMayUseAMountIDOrAShortRef`, both parts of which fail on 8467e9d. The tester's reproduction passes.
