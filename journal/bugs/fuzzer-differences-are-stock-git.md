# Four failures of a random test of git in mounts were faults of its oracle

A model tester's script edits files, runs git commands, restores and advances, and compares each result with stock git. Three seeds had left an unexplained difference in `git status`, and a new seed one in an advance.
Each was run again, with stock git and no fsmonitor on the mount's own index as a second oracle. That agreed with the mount every time.

| Seed | Difference | Cause |
|---|---|---|
| 3008, 4020 | A converted file is clean after its `.gitattributes` was removed or truncated | git does not read a file again whose stat data is unchanged. The oracle built a new index, which has none |
| 3012 | ` A` in place of `AM` | It follows `git add -N`. The oracle copied the index with `update-index --index-info`, which drops the intent-to-add flag |
| 92004 | `$Id$` is not expanded after `fork --advance` | The blob had not changed, so `git checkout -f` in an export of the source left the same bytes. The oracle was a new clone |

All three old seeds edit attributes, so attributes were the wrong guess for 3012. Runs with other options did not reproduce it: the report had not named the script's option for more git commands.
Reading the code for the last seed showed that an advance [ignored an untracked `.gitattributes`](advance-ignores-global-settings.md).
