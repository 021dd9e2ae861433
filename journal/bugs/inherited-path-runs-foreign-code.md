# A checkpoint's author can replace the libraries of another user's command

## How it showed

A model reviewer listed it from reading. A checkpoint was saved with `--at` a directory that the next runner had in `PYTHONPATH`. `tine run REF -- python3 -c 'import mod'` then ran the checkpoint's `mod.py`, and exited with 0.

## Cause

[The check of an inherited path](inherited-path-replaces-programs.md) knew only `HOME` and `PATH`.

## Fix

`run` also rejects an inherited path at, above or below a path in one of about 50 variables of loaders, interpreters and compilers. Below counts, because `$PYTHONPATH/sitecustomize` would be a package.
So do `lib`, `lib64` and `libexec` beside each `bin` of `PATH`, where a virtualenv has its modules with no variable at all.
Outside `HOME`, a library path that is missing or empty does not count. Otherwise `PYTHONPATH=/srv/project` would fail only while another job holds that mount point.

## Alternatives

| Option | Why not |
|---|---|
| Examine every variable, or each name that ends in `PATH` | `WORKSPACE` and `REPO_PATH` name the project, which is where the fork belongs |
| Reject every inherited path that has files on this host | The checkout that an import came from has files, and that is the main use |

## What remains

No list is complete: a program can read any directory, as through an rpath or its own configuration. `--at` leaves the author no choice.

## Cost

One resolution of each such path, for a `run` that inherits its path; not timed. A caller outside the project, with the project's existing directory in `PYTHONPATH`, now needs `--at`.

## Tests

`TestCheckpointCannotReplaceTheLibrariesOfAJob` in `test/recipes`.
