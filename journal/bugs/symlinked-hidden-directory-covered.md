# A checkpoint's recorded path could cover a hidden directory of `HOME` if that directory was a symlink.

A model tester made `~/.local` a symlink to another disk, and `run` then executed a checkpoint's `usercustomize.py`.

**Cause.** The daemon resolves the recorded path, which then lacks the prefix `$HOME/.` that the check looked for.

**Fix.** `run` resolves each hidden symlink in `HOME`, and asks for `--at` if the path is at, below or above a directory to which one leads. A link to `HOME`, to an ancestor of it, or to a directory such as `/tmp` does not count.

Symlinks deeper in a hidden directory are not followed. By reasoning, those often lead into the project itself, as a virtualenv's does, and would reject ordinary runs.

Test: `job.TestRecordedPathCannotCoverTheTargetOfAHiddenSymlink`. The tester's reproduction passes.
