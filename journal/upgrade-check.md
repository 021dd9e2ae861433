# Does a cluster of 0.1.0 survive the upgrade?

## Problem

Each change had tested its own format against a stopped cluster's archive. Nobody had followed the changelog on a running cluster, and its
steps stood in three sections. A model that wrote none of those changes did so; its verdicts are model-labelled.

## Options

| Option | Verdict |
|---|---|
| Build the old release in CI | A checkout may lack the history, and the build takes a minute |
| Commit the old binary | Tens of megabytes that nobody can review |
| **A script for releases, and archives for CI** | `test/upgrade/run.sh` and `test/fixture` |

## The live upgrade

`live.sh` has three servers, two hosts and ten mounts of fc2a9c3: with a size limit, an owner and a control socket, a restore, a git commit, a lost lease,
a writer that never syncs, and a restore that is paused after its first exchange. It ran with SIGTERM and with SIGKILL for the old daemons. Nothing was lost.

| Step | Result |
|---|---|
| All servers restart | Old hosts keep their mounts, and save and read checkpoints |
| An old worker dies while the new binary is installed | The old supervisor replaces it, and the mounts are unchanged |
| `tine host upgrade` | It is rolled back, and harms nothing. Its error names only the worker's exit status |
| One host restarts | Its mounts return with equal names, modes, mtimes, bytes and lists of changes. The two releases read each other's checkpoints |
| The interrupted restore | The new daemon finishes it. **The old daemon's `.tine-swap-…` file stays, and is saved** |

That file may hold a job's write. Telling would need the old release's comparison, for a restore that must be in flight at one restart in a host's life.
It is kept, and the changelog says so.

## The old release's tests on the new daemons

| Package | Passed | Failed |
|---|---|---|
| `test/recipes`, with the old examples, Go client and alert rules | All but one | The old dashboard has `tine_layer_pool_misses_total`. Loading the new one is now a step |
| `test/git` | 8 | 0 |
| `test/e2e` | 54 | 15. Six more were left out, because they open the old images, fill a disk or test the kernel's requirements |

| Failures | Cause | In the changelog |
|---|---|---|
| 6 | They edit or list `.tine-swap-…` files, which no longer exist | Internal |
| 3 | They expect a restore to stop halfway, or to need space | Yes |
| 2 | Restored files have new mtimes | Yes |
| 1 each | A hard link has `st_nlink` 2; a reused request id is `invalid_argument`; a corrupt pack is served intact from the import's cache | Yes |
| 1 | A rescue puts `tine-conflict-…` into the root | **No, and `guarantees.md` still said "beside the file".** Both are corrected |

## The upgrade to 0.4.0

A model that wrote none of the product's changes ran `test/upgrade/run.sh` on bebeebab, on one machine with the embedded store. The script had two gaps. It had no staged pack: now the store turns
read-only, a third host stages a checkpoint and ends for good, and the new servers must store that pack. And it could not start before 0.3.0, whose hosts the servers reject: now it takes every node
through e982b66b first, as the changelog says, with the unsaved changes of the first release.

| Release | Live upgrade, with SIGTERM and with SIGKILL | Its recipe tests on the new daemons |
|---|---|---|
| e982b66b (0.3.0) | Nothing was lost | 65 of 65 passed |
| f4357d8c (0.3.0, catalog version 3), through 0.3.0 | Nothing was lost | 60 of 60 |
| 8467e9d (0.2.0), through 0.3.0 | Nothing was lost | 23 of 23 |
| fc2a9c3 (0.1.0), through 0.3.0 | Nothing was lost | 12 of 12 |

The counts leave out the tests that `run.sh` skips, whose behaviour the changelog ends. The staged pack, the busy writer and the interrupted restore are always those of e982b66b.
No run had an S3 store or the BPF deadline, and none checks that the servers begin to write bundles.
