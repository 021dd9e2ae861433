# An import accepted trees that git does not check out

**Found** by a model tester: a symlink `.gitmodules`, a file `git~1`, and a symlink whose target has a NUL byte. The last gave `EIO` in every fork.

**Cause.** The import checked only for the name `.git`, and for the length of a target.

**Fix.** It also rejects the names that NTFS reads as `.git`, a symlink under a name of `.gitmodules`, and a NUL in a target. Of git's hashed short names for `.gitmodules`, only those with one digit are covered.

**Cost.** One or two regular expressions for a name that starts with a dot or has `~` or a backslash.

**Tests.** `TestParseTreeRejectsWhatGitWouldNotCheckOut` and `TestSymlinkTargetWithANulByteIsRejected`.
