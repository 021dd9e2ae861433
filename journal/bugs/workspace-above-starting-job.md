# `run` fails, or kills its command, if a workspace is mounted above its job path while it starts.

## How it showed

A model tester ran jobs at `P/sub` while `P` was mounted and unmounted, and saw `ENOTCONN` and "stopped leading to the fork" once each. A test that pauses `run` before it creates its directory showed that such a job is not shown its fork alone.

## Cause

`run` hid the workspaces once, and then looked for its directory. A mount that arrived in between gave it a placeholder, or a directory of the other workspace, which the daemon could then cover together with the fork.

## Fix

After it has made its directory, `run` lists the workspaces again, hides the new ones, and starts again if one is above that directory. A later one goes beneath its stand-in. The daemon covers nothing above a job path.

## Alternatives and wrong guesses

The first fix skipped each workspace that it had hidden once, and the tester's load still gave one `ENOTCONN` in 157 jobs. Root unmounts its copy before it covers the path, and the host's unmount then
propagates to whatever has that mount point: the cover. So `run` also hides a known workspace again if its path leads to it.

## Cost

One more read of the mount table at the start of a job with a namespace.

## Tests

`TestWorkspaceThatIsMountedAboveTheJobPathDuringItsStartIsHidden` in `test/recipes`. The load then ran 624 jobs with neither error.
