# Checkpoints omitted stores through a mapping of a file whose directory was created during a scan.

A model tester found this by reading, and showed it with a slow `status`: 21 of 30 mapped files kept their old bytes in every later checkpoint.

## Cause

Events inside a directory that is newer than the last scan are dropped, since the next scan lists it. But a scan takes its hints first, so it can read a directory that counts as newer.
It indexed the file as closed. The later open was dropped, and the next scan saw an equal signature and no open, so it skipped the test for writers. Stores cause no event.

## Fix

A directory that the hints call new and the index already has is scanned with no hints at all: everything below it is listed, and every file is tested for writers.
A full scan no longer trusts the hints about opens either.

Scanning the whole layer in that case was rejected. Only events inside that directory were dropped, and during an install each full scan would be long enough to cause the next.

The cost is a second examination of such directories. A full scan opens every file again, which [took 1.5 s instead of 0.85 s](../change-tracking.md) for 200,000 when that shortcut was added.

`TestMappingInDirectoryCreatedDuringScanIsSaved` creates the file from inside a scan. The tester's reproduction passes.
