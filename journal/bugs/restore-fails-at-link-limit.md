# A restore fails for a file with 65,000 names

This bug is open. A model tester found it. Nothing is lost.

**How it shows.** A job edits a file that has ext4's maximum of hard links, some of them in the base. A restore of that file gives `internal`, "too many links", and changes nothing.

**Cause.** `copyUpNodes` copies up every name before the exchange. The index of overlayfs holds one more link, so the last name does not fit.

**No fix was tried.** The last name could be copied up after another has been deleted, but a rollback needs all old names until the commit.

**Mitigation.** Fork the checkpoint. [A later mount](mount-fails-at-link-limit.md) had the same failure, and now warns.

**Test.** `TestRestoreReplacesAFileWithTheMaximumLinkCount` is expected to fail. Its job makes all but two of the names, because the copy-up of 65,000 takes about 16 s.
