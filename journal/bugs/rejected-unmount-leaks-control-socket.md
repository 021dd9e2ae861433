# After an unmount that a bind mount rejected, a job's control socket outlived its mount and reached a later one

## How it showed

A model tester found it by reading, and showed it with a container that had a bind mount of its fork. No release has
it. After one `busy` unmount and a `discard`, the first job's socket still served: its `restore` replaced the files of
a second job at the same path. A socket inside the mount kept every later unmount `busy`. Each rejection also added an
autosave loop.

## Cause

`detachAndSeal` had gained a check for bind mounts before `endServices`, but `abortUnmount` always called
`startServices`. That overwrote `stopServices`, the only way to close the first listener and end the first autosave.
The leaked server selected its mount by path.

## Fix

- `startServices` does nothing while the services run, so no order of the steps of an unmount can leak them.
- A control socket selects its mount by id. A call that is already running when its mount goes needs that too.

## The same mistake elsewhere

The drain's `tryUnmount` has the same two calls, and the same fix covers it. `ListCheckpoints`, `Diff` and
`StreamPatch` on a control socket already compare the workspace's id.

## Cost

None.

## Tests

`TestControlSocketClosesWithItsMountAfterRejectedUnmount` and
`TestControlSocketInsideItsMountAllowsUnmountAfterBindMount` in `test/e2e`, and `TestJobSelectsItsMountByID` in
`internal/host/api`.
