# Drain reports 0 mounts while a fork is in flight

## How it showed

A model tester found it. The fork then succeeded on a host that the runbook would destroy next.

## Cause

A fork consults the draining flag once, and was counted only when it had ended.

## Fix

A counter rises before that check and falls after the mount is listed. Drain reads the counter first, and adds every
listed mount.

## Alternatives and wrong guesses

Waiting for those forks would let `--unmount` take a mount just as its job gets it.

## The same mistake elsewhere

Unrecovered mounts, whose layers may hold unsaved changes, were not counted either, and now are.

## Cost

A mount that is just becoming ready may count twice.

## Tests

`TestDrainCountsNewAndUnrecoveredMounts` in `test/e2e`. The tester's reproduction passes now.
