# A rejected `unmount` bares the mount's path, so reads get `ENOENT` and writes land outside the workspace

## How it showed

A model tester found it. A mount had a bind mount, and a process appended to a log by absolute path. `unmount` returned
`busy`, but one append had created the log in the bare directory, after which the overlay could not return.

## Cause

The overlay was detached before the search for other mounts of it, and nothing covered the path until the commit or the
abort.

## Fix

- The search now also runs before the detach, so a bind mount or a used copy gives `busy` with no effect at all. It
  leaves out the copies that the unmount may propagate to, which are told by their parent mounts.
- A placeholder goes beneath the overlay before the detach. While an unmount can still be aborted, the path gives
  `ENOTCONN`. The placeholder then stays for the life of the mount, as it always does before Linux 6.5.

## Alternatives and wrong guesses

A placeholder from the start of every mount would double the mount table and slow each fork, for a window that only an
unmount opens. Counting every copy at another path as busy would reject all unmounts on a host whose mount directory is
shared with a container; `TestUnmountTakesItsPropagatedCopiesWithIt` guards that.

The placeholder first broke `run`: in a stress test, 16 of about 300 jobs failed with `ENOTCONN`, because they started
at the path of a parent that was being unmounted. `run` now hides placeholders as it hides overlays; see
`TestJobStartsAtThePathOfAMountThatIsBeingUnmounted`.

## The same mistake elsewhere

Drain uses the same code. Shutdown and recovery already installed the placeholder first.

## Cost

Each unmount has one more scan of the mount namespaces, and mounts and removes a placeholder.

## Tests

`TestUnmountUnderABindMountLeavesTheOverlayAtItsPath` and `TestPathTakesNoWriteWhileAnUnmountCanStillFail` in
`test/e2e`. The tester's reproduction passes now.
