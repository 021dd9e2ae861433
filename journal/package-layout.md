# The layout of `internal/`

**Problem.** It was a flat list of 54 packages, in which a regular-expression helper stood beside the layers. Nothing showed that there are several daemons. Fourteen packages were in no import rule,
and the host imported the servers' state machine for its refs and limits.

**Decision.** There are thirteen top directories, with one depguard rule for each, so a new package is covered by its path. A script moved the packages in one commit, which changes only paths.
Package names stayed, so no identifier changed. Refs, limits and shared encodings had left `catalog` for `protocol` before.

The import graph overruled the first plan in four places:

| Package | Planned | Is | Because |
|---|---|---|---|
| `cache` | `host/read` | `store` | The staging client implements its interface |
| `inode` | Below `lowerfs` | `snapshot` | git's index needs the same inode numbers |
| `patch` | `snapshot` | `git` | It reads git's attributes |
| `config`, `provision` | `cli` | `node` | Local clusters use them, and the commands use local clusters |

The benchmarks stay in the one binary for now, since `tine bench` is documented.

**What a rehearsal found.** The move ran first on a copy, through all of CI. One recipe test replays this repository's last three commits and builds one package by its path, so it waited without end
once the move was among them. It now builds a package outside `internal/`, and has a timeout.
