# Files, directories and parts of a diff are read straight from the snapshot

**Built.** `ls`, `cat` and a diff of some paths take the same time at 2M files as at one. Each call still commits a pin and its release.

## The problem

A model that tried 0.3.0 as a new user could see one file only through `tine run --rm -- cat`, which creates and deletes a workspace and needs a host's socket.
`diff` had no filter and no bound: after a small build its patch had 5.6 MB, which fits no model's context.

## Decisions

The rejected options were argued, not built.

| Question | Choice | Rejected |
|---|---|---|
| A large file | One stream under one pin, with an offset and a length | Pages of a unary call. They suit curl, but each costs two commits, and `--keep-last 1` could trim the checkpoint between two |
| A wide directory | Pages by index. The token has the sequence and a hash of the directory, so a moved head changes nothing | A stream, which a UI that shows 100 rows would have to cancel |
| The default of `ls` | Every entry, printed page by page | The 1,000 rows of `log` and `list`: `tine ls … \| wc -l` would be silently wrong |
| Symlinks | Resolved in the tree, with a stack of ancestors, so `..` after a link means what it does in a mount | Taking an absolute target as relative to the root, which would print the repository's `etc/passwd` for a link to `/etc/passwd`. Printing the target as the content, as git does |
| A diff of paths | Resolve each path in both trees, and diff from there | Filtering the walk, which reads every changed leaf of each ancestor. Globs, which cannot prune: `*.go` costs the whole diff |
| A glob given as a path | `invalid_argument`, unless a file has that name | An empty result, which reads as "no Go file changed" |
| `--stat` | A flag of `Diff`, so it has its pages. It counts the lines of Tine's own patch | Parsing the patch in the client, which transfers all of it. The counts can differ from git's, whose algorithm is another |
| The size limit | Whole files only. One that does not fit is skipped, and the call ends with `limit_exceeded` and the names | Cutting at a byte, which `git apply` rejects. Stopping at the first large file, which lets a lock file hide the rest. A flag in the last message, which a pipe into `git apply` would ignore |
| Its cost | It stops at the 20th skipped file, and does not read a file above 4 MiB that exceeds the rest | Naming every skipped file, which costs the whole diff |

## Figures

Wall time of the command, as the median of 5 runs (3 for the last five rows), on a local cluster with three servers, the embedded store and `GOMAXPROCS=4`. The reading host had not
imported the data, so the first run of a row may have read from its peer. The load average was about 100 on 32 cores, and `tine version` took 20 ms. The small rows ran first, at a worse moment.
The large tree has 2M files of 1.5 KB in 20,000 directories, of which 200,000 change. They have only 2,000 distinct contents, which flatters `--stat`.

| Command | First | Median |
|---|---|---|
| `cat`, `ls`, `diff --stat`, `diff --patch` of a tree with one file | 92, 154, 160, 60 ms | 92, 154, 160, 43 ms |
| `cat` of one of 2M files | 47 ms | 34 ms |
| `ls` of a directory with 100 of them | 37 ms | 33 ms |
| `diff` of one directory, 10 changes | 31 ms | 34 ms |
| `diff --stat` of 10 changes; of 1,000 | 79; 83 ms | 46; 77 ms |
| `diff --patch --max-bytes 64KiB` of the 200,000 changes | 44 ms | 54 ms |
| `ls --limit 1000` of 200,000 entries | 32 ms | 51 ms |
| `cat` of 4 KiB at 200 MiB | 55 ms | 37 ms |
| `ls` of all 200,000 entries | 637 ms | 637 ms |
| `cat` of 256 MiB | 2.1 s | 1.5 s |
| `diff` of all 200,000 changes | 3.2 s | 3.2 s |
| The same with `--stat` | 16.6 s | 14.7 s |
| `run --rm -- cat` of one of 2M files, the earlier way | 94 ms | 89 ms |

## Wrong guesses

- `ls` looked like a free name. It was an alias of `list`, and cobra silently preferred the alias. The alias is gone.
- The patch skipped `.git` by testing the last name of each path during the walk. A selection starts below that, so `-- .git/config` needs a test of every name.
- `cat` first used the patch's escaping on a terminal, which ends each line of a CRLF file with U+FFFD.

## What remains

The pin is two commands of the control service for each ref. A read could instead resolve the ref, read with no pin, and take one only after a missing pack.
That was not built: a missing pack is reported as corruption on the way, and a stream cannot start again once it has sent bytes.
