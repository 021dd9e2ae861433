# A checkpoint saved at `.local/lib` in another user's home supplied code to that user's Python

A model tester found what remained of [an earlier hole](inherited-path-replaces-programs.md). `run` rejected a hidden directory of the home as an inherited path, but nothing below one.

It now rejects those too, unless the caller works in that path, a workspace is mounted there, or it lies in the daemon's mount directory.
A list of the directories from which tools load code would never be complete. Accepting a path that does not exist would leave this very case.

A checkpoint that was made below a hidden directory, such as `~/.cache/jobs`, now needs `--at` once its mount is gone.

`TestCheckpointCannotReplaceTheProgramsOrSettingsOfAJob` in `test/recipes` shows it. The tester's reproduction passes.
