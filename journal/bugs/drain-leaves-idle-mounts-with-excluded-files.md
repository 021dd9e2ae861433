# A drain left an idle mount with excluded files, and gave no reason

## How it showed

A model tester followed the runbooks for a full disk and for retiring a host. Every drain reported one remaining mount.

## Cause

The drain rightly keeps excluded files, which no checkpoint has. But it only logged why a mount stayed, and both runbooks
said that it removes every idle mount.

## Fix

The response has a warning for each of the first 20 mounts that stay, with the cause and its remedy. The runbooks name
`unmount --discard-excluded`.

## Cost

None.

## Tests

`TestDrainSaysWhyAnIdleMountStays` in `test/e2e`.
