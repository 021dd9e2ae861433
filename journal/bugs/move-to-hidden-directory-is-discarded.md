# A file that an isolated job moves from a shared directory into a hidden one of `HOME` is gone after seven days

This bug is open.

**How it shows.** A job runs `mv ~/Downloads/tool ~/.local/bin`. `run` names the destination as discarded, and exits with 0. The only copy is among the daemon's retained changes, which only root can read, and which expire. On a tmpfs nothing is retained.

**Cause.** The two paths are on different mounts, so `mv` copies the file and unlinks the source. The unlink reaches the host at once, and the copy counts as a program's state.
The write-back's backup covers only a source in a private directory.

[The isolation's entry](../job-isolation.md#the-write-back-lost-files) has the options. Nothing in the copy tells it from a cache entry, and writing all hidden files back would overwrite the state of the user's live daemons.

Three more options were considered, and not built:

| Option | Why it is incomplete |
|---|---|
| Watch the job's unlinks in shared directories, and write back a hidden file that matches one | A match by name, size or content misses `gzip`, `tar` and `install -s`, each followed by `rm` |
| Write back `~/.local/bin` and similar directories | A list of names misses the next one, such as `~/.ssh` or `~/.fonts` |
| Save each discarded file whose mtime precedes the job in the user's backup directory | `mv` keeps the mtime, but so does unpacking. Each job would leave a permanent copy of the packages that it has unpacked, and `cp` then `rm` would still lose the file |

**Mitigation.** `--share` for the destination.

**Test.** `TestFileThatAJobMovesIntoAHiddenDirectoryStaysInItsHome` is expected to fail.
