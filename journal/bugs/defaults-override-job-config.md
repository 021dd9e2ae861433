# `git config core.fsmonitor false` had no effect in a fork

**Fixed.** A model tester found it by running the same commands in a fork and in a clone.

**Cause.** `.git/config` included `tine-config` after its `[core]` section, into which `git config` writes. The last value wins. An included file also overrides the user's and the system's files, so `git config --global gc.auto 100` was lost too.

**Fix, for the repository's own file.** An import puts the include first. It is an `includeIf` whose condition is always true, because the common `git config include.path FILE` replaces a plain include, and with it every default.

**Fix, for the other files and for earlier imports.** git has no scope below the system's, so no static file can yield to them. The daemon already holds each open of `tine-config`, and reads the configuration of the process for the hook.
It now turns a default into a comment while the job has another value for that key before the include, and back afterwards. That is a write of one byte at the start of the line. The file cannot be replaced by a rename, because the waiting open has already found its inode.

| Not built | Why |
|---|---|
| End `tine-config` with an include of `~/.gitconfig` | It repeats every key with several values, such as `credential.helper`, and ignores `GIT_CONFIG_GLOBAL` |
| Reorder `.git/config` of earlier imports in the lower filesystem | It does nothing for global settings, and every restore and comparison would have to know of it |
| Deny the open for a git that has its own values | git stops at an include that it cannot read |
| Leave the edit out of checkpoints | A read-only mount or an export of the checkpoint would lose the job's setting again |

The daemon's own open for writing is a fanotify event too, and the reader of events can be waiting for this very handler when descriptors run out. So the write has a timeout.

**Cost.** The daemon reads the configuration files at each open of `tine-config` by git. `git rev-parse HEAD` took 7.9 ms before and 8.5 ms after, as medians of seven runs that ranged from 6.7 to 14.6 ms.
The edit is an unsaved change, but only a job that overrides a default gets one. It cannot be made in a read-only mount or an export, and two concurrent gits with different global files can each get the other's defaults.

**Tests.** `TestSettingOfTheJobOverridesEachDefault` sets each key in each scope, in a new import and in the layout of 0.3.0, and checks `git status` under it. `TestIncludeOfTheJobKeepsTheDefaults` covers the include.

## Two gits with different global settings

A model tester ran two gits with different `HOME`s in one mount, and 5 to 10% of the commands got the other's view of the shared file. A default now stays disabled while any running git has another value.
So the job's value always wins, and a git without one can lack the default meanwhile.

The new test still failed after that fix. The first guess, a git that starts before the watch, was wrong. Its global file's path had `..`, and `openat2` with `RESOLVE_IN_ROOT` gives `EAGAIN` for that
whenever a rename anywhere on the machine overlaps the call. The daemon took the file as unreadable. `fd.OpenConfined` now retries, for every such open. Test: `TestSettingOfTheJobWinsBesideAGitWithoutIt`.
