# Each host prunes ripgrep with a trigram index of its own

## Problem

A fork of 2 million files is ready in milliseconds, and its agent then waits 13 s for a glob and 20 to 36 s for a first `rg`, on 32 idle cores. Agents' tools give up after 20 s.
The targets were 1 s for a first search with up to 1,000 candidates, 0.3 s for a repeated one and for a glob, an index smaller than the compressed trunk, and exactly ripgrep's output.

## Design

ripgrep does every search, with the caller's arguments and one more `--ignore-file`, in a memfd. That file has the lowest precedence, hides everything, and lets the candidates pass. `tine rg` then replaces itself with ripgrep, so
signals, terminals and the exit status need no code. The candidates are the union of three sets, each a superset of what can match:

| Set | Source |
|---|---|
| Files that equal those of the index | Posting lists of case-folded trigrams, hashed to 2^18 keys, for contents and for paths |
| Files of the mount's base that differ from the index | A comparison by digest, and then a Bloom filter for each file |
| What the job has changed | A walk of the upper directory. A moved directory counts as a whole, and one copied-up hard link makes every hard link a candidate |

Entries about which ripgrep may print an error are always candidates: unreadable files and directories, and ignore files that may be malformed.

| Choice | Rejected | Why |
|---|---|---|
| An index for each host | One in the store, shared through the caches | It needs a new stored format, a catalog entry, a builder's election and collection. The price is 69 CPU-seconds on each host where the trunk is searched |
| The first search starts the build | A count of forks | A count peaks in a storm, and also for trunks that nobody searches |
| The index has every entry's digest, and is chosen by comparison | One for each trunk's name, compared with its own snapshot | That snapshot may be collected, and a name says nothing about a fork of a fork. Now nothing can be stale |
| Eviction by size and count | Expiry by age | An earlier prototype's index expired a day after its last search, so each weekend would cost a build |
| A parser that accepts only known syntax | `regexp/syntax` | Go reads `\<`, `a{ 2}` and `[a&&b]` without an error and with another meaning |
| A walk of the upper directory | A capture | A capture omits excluded paths, and reads changed files |
| The mount's id from the caller's mount table | The working directory, sent to the daemon | A control socket accepts any path, so it would answer for a directory of another mount |

With no path argument, ripgrep exits with 2 if it has searched no file. Turning that into 1 would be wrong when the user's own filters leave no file. So `rg --files` first finds one file that the filters leave, which is let pass.

## Figures

An otherwise idle machine with 32 AMD EPYC cores; one real host and one server, with the embedded store on its disk and no added latency; ripgrep 15.2. Three runs, each on a new cluster.
The trees are `tine bench generate --files 2000000`, and the source of the Go toolchain with this project's module cache. The importing host's disk cache was warm, so no figure includes a fetch from a peer or a store.
The searches ran in the order of the table, so a first search found some directories cached by earlier ones. Times are in ms, through `sort`, as median (range). Wherever plain `rg` ran, the two outputs were compared, and were equal.

| Tree | Search | Candidates | Results | First | Repeated | Plain `rg`, first; repeated |
|---|---|---|---|---|---|---|
| Go | `ErrServerClosed` | 64 | 13 | 65 (49–105) | 35 (31–40) | Repeated: 66 |
| Go | `func\s+NewReader` | 1,183 | 47 | 161 (148–237) | 54 (48–70) | |
| Go | `--files -g '*sha256*'` | 38 | 25 | 32 (29–32) | 26 (22–43) | 22; 23 |
| Go | `-i 'connection reset by peer'` | 217 | 114 | 43 (41–43) | 35 (32–49) | 279; 69 |
| Go | `-w fd` | All | 1,178 | | 80 (80–94) | Repeated: 71 |
| 2M | `assertEquals\(30406` | 131 | 3 | 182 (181–222) | 59 (53–63) | |
| 2M | `mefeurvaItmuteroRopotoze` | 609 | 71 | 372 (342–450) | 106 (104–124) | |
| 2M | `ampiLelaasri` | 1,182 | 142 | 315 (306–328) | 125 (120–130) | 21,716 (20,272–35,867); 3,272 |
| 2M | `ronociCache` | 4,044 | 35 | 989 (943–1,023) | 253 (239–279) | |
| 2M | An absent word | 105 | 0 | 45 (42–46) | 41 (39–52) | |
| 2M | `--files -g '*neamolso*'` | 1,155 | 246 | 117 (101–129) | 59 (59–64) | 13,125; 565 |
| 2M | The second search, in a fork that has edited 800 files | 1,351 | 71 | 247 (243–301) | 158 (157–162) | |
| 2M | The same in a fork of that checkpoint, before its filters are ready | 1,300 | 71 | 394 (350–576) | 125 (122–162) | |

Every target is met, but one: a search that no index narrows takes about 10 ms longer, which is the start of `tine`. On the small tree a glob gains nothing.
On a shared machine with a load average above 200, the search with 1,182 candidates took 3.2 s and then 1.1 s.

The 2M index has 1.3 GiB, against 2.0 GiB of packs. Its automatic build took 17.6 to 18.6 s and 68 to 70 CPU-seconds, and raised the worker's anonymous memory by about 415 MiB. The Go tree's has 25 MiB against 118 MiB, and took 0.6 to 0.8 s.
Beside 32 busy loops, the worker used 6 to 7 CPU-seconds in 20 s and indexed 80,000 files, which extrapolates to 8 minutes.

### Cost to a storm

300 `tine run --rm -- true` of the 2M trunk, 100 at a time, alternately without and with a running automatic build, nine times each:

| The build yields | Without | With |
|---|---|---|
| When the last sample of `/proc/stat` shows a busy machine | 736 (688–776) | 849 (826–923) |
| Also for 1 s after each new mount | 740 (695–788) | 751 (697–897) |

The first guess was that the idle meter suffices. This storm is over after a few of its samples, and the build cost it 15%.

## Checks

`TINE_TEST_SEARCH_FACTOR=40 go test ./internal/cli/ripgrep`, with each of ripgrep 13.0, 14.1 and 15.2, compared about 4,000 pruned searches with full ones, and checked the literals of 8,000 patterns against the lines that ripgrep matched. None differed.
The only differences in an earlier run were ripgrep's own: with several paths and threads, it reports a parent's malformed ignore file a varying number of times. Those cases now use one thread.

ripgrep 15 counts files without a match in the summary of `--json`, and 13 and 14 do not, so that flag is pruned only for those two.

A model that did not write the code tested it on real mounts, with a differential fuzzer of its own. About 3,000 fuzzed searches and 60 damaged indexes showed no difference. It also found four bugs, each now with a test:

| Bug | Cause | Fix |
|---|---|---|
| Matches were omitted in a working directory that a later mount covers | The path from `getcwd` leads to the covering mount | Paths must reach the same inode and mount id |
| The MCP tool quoted lines of a file outside the mount | ripgrep follows a symlink named `.ignore`, and prints each bad glob | `--no-messages`, and a fixed warning |
| The summary of `--json -q` differed in ripgrep 14 | That mode counts every file | It is not pruned |
| 190 whole directories with long paths gave a regex error | Only the lines were bounded | Their bytes are bounded too |

## Not done

- No host shares its index, and none is deleted with its trunk.
- A host that had to fetch the trunk for its build was not measured, nor was a storm on many hosts.
- `-t` does not narrow the candidates, and a configuration file disables pruning.
- No agent product was run.
