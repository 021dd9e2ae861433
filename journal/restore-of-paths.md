# A restore of chosen paths is a restore to a merged snapshot

An agent that wanted one file back had to restore the whole tree with its `.git`, or to copy the file out with `tine cat`, which is not atomic and cannot delete.

| Option | Verdict |
|---|---|
| Filter the plan by the paths | The search for newer files, renames, hard links, git's record and the recovery all assume that the mount ends as the target. Each would need the filter |
| Build the saved mount with the chosen entries, and restore to that | Chosen. An advance already does so, and the intent, the exchange and the recovery are unchanged |

The price is that of an advance: a temporary workspace, an upload, and a wait until the saved checkpoint is in the store. So it does not work in a store outage.

**The changed files get new stored mtimes.** A whole restore keeps the stored ones, because it also takes back the outputs. Here the outputs of the abandoned version stay, and with the old mtime a fork of the result would take them as fresh.
The cost is that a removed directory of the base comes back as a copy.

**A repository changes as a whole or not at all,** so a path inside one is rejected. `.` leaves out the root's `.git`, which gives the files of a checkpoint without its history. git's record of changes in the merged snapshot gets the restored paths.

**An empty list is dangerous,** since it means everything. The command line rejects a `--` with no path after it, and MCP an empty `paths`. The API and the SDKs cannot tell an empty list from none.

**A fork ran the abandoned bytecode.** A tester, which was a model, edited a Python file without changing its size, ran it and restored it within one second. The mount was right, because its live mtime moved to the next second,
but the stored one did not, and the checkpoint kept the `.pyc`. The merge now waits for the next second. It does not compare the saved mtime first, since the cache may hold the live mtime of an earlier restore. That costs half a second on average, for sources of equal size only.

**git hid an edit.** The merge gave a nested repository's index a new mtime like any other file, so git trusted an entry that was racily clean, and `git commit -a` committed the old content.
A whole restore already keeps the mtime of an index. The merge now shares that rule.
