# An operator's export uses the blocks that are reserved for root

## How it showed

A model tester found it. A user with 22 MiB available exported a file of 40 MiB.

## Cause

Files were opened as the caller and written as root. ext4 looks at the credentials of the write.

## Fix

Each write runs in `Identity.Do`, which [no longer keeps](operator-follows-proc-links.md) `CAP_SYS_RESOURCE`.

## The same mistake elsewhere

The final `ftruncate` allocates nothing. A restore writes as root on purpose, into a layer.

## Cost

About a dozen system calls for each chunk, for a caller other than root.

## Tests

`TestExportOfAnOperatorLeavesTheBlocksReservedForRoot` in `test/e2e`. The tester's reproduction passes now.
