# An import reads back only what is suspect

## The problem

The [checks of reused data](bugs/import-inherits-lost-pack.md) cost the tree and its history. Every push read one byte of each pack of the trunk: 74 GETs at the tenth commit of 500,000 files, and 624 after 600, still rising.
The import of an unchanged directory of 2M files read all of it back, and took 120 s against 45 s for the first import, at 25 ms to the store. Since those checks were written, the [scrub](scrub.md) has come to read every pack anyway.

## Options

| Option | Verdict |
|---|---|
| No check; trust the scrub's marks | `verify` marks nothing, so the import that it advises would repair nothing. A mark also follows its suspect pack by a whole search |
| Remember checked packs on the host for a period | A restart or another host pays everything again, and `verify` on one host cannot tell the others |
| Let `verify` mark checkpoints | Any reader could then stop the forks of a trunk that lacks one file |
| `verify` reports packs, and an import asks the catalog for suspects | Chosen. A healthy cluster costs one read of the catalog for the head, and one for a base |

A reported pack is suspect, so the status and the alert show it. It leads to marks only at the scrub's next pass, as it would have without the report.

The import of a directory still probes each reused pack. It reads its whole source anyway, and that source may be deleted afterwards, which a commit is not. `--force` reads every reused object, for a directory too.

## What went wrong

The first version looked for suspect packs in the import's result. Its test cut one byte off every pack. `verify` could not read the root, so it reported only the pack of the directories. The import wrote a new root from its cache,
needed no lost byte of that pack, and was acknowledged on the other, unreported one. A lost directory hides the losses below it, so an import now checks its head and base, and stores everything if those have any known loss.

## What it costs

A push now also inherits a missing or truncated pack until the scrub or `verify` finds it, and the import of a directory inherits changed bytes. While a head has a suspect pack whose lost bytes it does not need, each import walks the head's directories.

## Results

Both runs were on a shared machine with a load average of 60 to 180, so only counts and CPU time are reliable.

An unchanged directory of 200,000 files, with 25 ms to the store, in three alternating runs. Its first import takes 35 to 37 s of CPU with either version. The 2M-file directory was not run again.

| Second import | GETs | Bytes read | Worker CPU | Time |
|---|---|---|---|---|
| Before | 2,185 to 2,235 | 223 to 226 MB | 16.7 to 17.8 s | 11.5 to 12.3 s |
| After | 29 to 30 | 29 to 30 | 8.6 to 9.1 s | 3.7 to 6.4 s |

10,000 commits of three random files each, on 50,000 files, in one run. CPU includes git's. Before, the same size took 14 GETs at first and 366 by commit 500.

| Commits | GETs | CPU | Written |
|---|---|---|---|
| 6 to 15 | 1 | 189 ms | 241 KiB |
| 501 to 1,000 | 1 | 214 ms | 561 KiB |
| 3,001 to 4,000 | 1 | 182 ms | 632 KiB |
| 9,001 to 10,000 | 2 | 246 ms | 640 KiB |

The last row is 1.3 times the first, against a target of 1.2. The CPU time of each later thousand varied between 182 and 246 ms, roughly with the machine's load, so this run neither shows nor excludes a growth of that size.
The bytes grow until about commit 1,000, most likely as the rewrite of scattered directories sets in. That is bounded at 8 MiB an import.

## What stands in the way

A push still costs git's index: it is read, written to a scratch file, hashed for its checksum, and chunked. That does not grow with the history, but at 2M files it takes seconds, so 10,000 commits of that size were not run.
The checksum alone is one serial pass over 280 MB. The other passes could copy the references of unchanged chunks.
