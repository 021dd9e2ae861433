# First use, from the manual

A model took [pallets/click](https://github.com/pallets/click) (commit `fb0a8e1a`, 234 files, 3,460 commits) through the six recipes
on a local cluster: the push hook, git in a fork, a CI job that runs click's `tests/test_basic.py`, an agent in bubblewrap, rollback,
best-of-N, and the three orchestrators. The findings are model-labelled, not a person's review. The same model had just written
`docs/recipes.md` and read parts of the daemon, so it was a less naive user than a real one.

The machine was a shared 32-core VM at a load average of over 200. The timings are from one pass after the changes below, with the CLI's start-up.

| Step | Time |
|---|---|
| `import --git`, 6.9 MiB | 585 ms |
| `fork`; the first `git status` | 84 ms; 119 ms |
| `git push`, with the hook's import of 113 KiB | 223 ms |
| `ci-job.sh`, of which pytest reported 480 ms | 1.4 s |
| `bubblewrap.sh` with one checkpoint | 371 ms |
| `best-of-n.sh` with 20 attempts | 3.4 s |
| 40 bubblewrap agents, 20 at a time | 3.5 s, and no unmount was `busy` |

## What was awkward

| Finding | Change |
|---|---|
| The push had failed, so the CI job waited for a commit that never came. It printed nothing for the whole 10 minutes of its timeout | `--wait` says after 2 s what it waits for |
| After one commit of one file, `status` and `diff` listed 12 paths. 11 were below `.git`, and they sort first | Text output has one line for `.git`. JSON keeps every path, since `.git` changes are unsaved changes too |
| `tine log` and `tine restore @1` worked in the container, but in a mount on the host said `workspace name "": use 1 to 128 letters`. `tine diff` needed an argument in both | The CLI takes the name from the current mount |
| A rollback needed jq to get a ref out of `checkpoint --json`, and small images lack jq | `checkpoint --quiet` |
| `tine unmount` in the mount said to stop the processes that use it. The process was the shell | The error says so |
| A missing command gave an error in two levels of escaped quotes | One level |
| pytest's caches were saved, and counted toward the size of an attempt's patch | The recipe sets `--exclude` on the trunk. Following `.gitignore` by default was rejected: it would drop build output that the next stage needs |

Writing the examples found two more:

| Finding | Change |
|---|---|
| The JSON API ignored unknown fields: `{"chekpoint": true}` returned 200. By the same rule a `Delete` with a misspelled `selector` and an age would take every workspace of that age. Replies were in camelCase, unlike the CLI's, and a fork's `sequence` of 0 was absent | The daemon has its own JSON codec |
| A control socket has no listener between two workers, and the client gave up on a refused connection at once | It retries for 2 s. The cost is that a dead daemon is reported 2 s later. That was [not enough](control-socket-handover.md) |

## Left alone

- The push failed because a fork's `origin` is the source's own `origin`, and the bare clone had one. That is right for a mirror, and `git.md` says it.
- Creating an excluded `__pycache__` changes its parent's mtime, so `status` lists `modified src/click` with no file under it.
- `git status` rewrites the index, so a plain `unmount` after it is refused for unsaved changes.
- `run` with inherited exclude patterns needs `--discard-excluded`. Implying it would delete unsaved files with no explicit discard.

## Containers

There was no Docker engine and no Kubernetes cluster. Podman 4.3 failed twice before it ran: its default `RLIMIT_NOFILE` is above the
machine's hard limit of 20,000, and crun refuses a hybrid cgroup hierarchy. The test asks for 1,024 descriptors and uses runc.

For Kubernetes, an init container that forks would need no agent on the node. It was not built: the pod would need the host's main
socket, and could not unmount while its own volume holds the mount.

## Diff and restore cost the difference

`tine bench restore`: 100 rounds of 1 to 10 edited files, compared and adopted on another host than the one that saved them. Three
servers and two hosts were real processes on the same machine, with the embedded store, at a load of 58 to 85. The two sizes
alternated. Each cell is p50 / p99 in ms for each of three runs; no operation failed. Other work may have been dropping
the machine's page cache during the first run of each size.

| Operation | 50,000 files | 2M files |
|---|---|---|
| `diff` | 17 / 25, 18 / 25, 17 / 27 | 21 / 29, 21 / 28, 19 / 25 |
| `restore` to the attempt | 42 / 79, 43 / 79, 37 / 68 | 44 / 76, 46 / 69, 38 / 85 |
| `restore` back | 33 / 58, 35 / 48, 32 / 52 | 36 / 51, 36 / 47, 32 / 41 |

A tree 40 times as large adds at most 4 ms to a median. The 17 ms of a small diff were not profiled.
