# Sharing data between the workspaces of a host

## Problem

Jobs on one host often install the same dependencies, and each checkpoint would upload its own copy. The builder can already reuse
what another snapshot holds at the same path, so sharing is a list of references: a checkpoint of at least 1 MiB compares itself with the
three newest large checkpoints of the same owner on this host. Those that it used become source roots of its Publish.

## Measurement

`tine bench bulk --repeats 4 --new-files 5000 --bytes 75MB`, with and without `--same-files`, against a build whose `listReferences` returns
nothing. Four forks on one host write and checkpoint in turn, on the embedded store. Three alternating runs with different seeds, on a
shared machine at a load average of 70 to 130. CPU is the daemon's user time over the whole run.

| | Uploaded by four forks (MB) | CPU (s) | Checkpoint p50 (ms) |
|---|---|---|---|
| Same files, sharing | 19.4, 19.7, 19.8 | 3.2, 2.4, 2.5 | 631, 344, 433 |
| Same files, no sharing | 73.1, 74.3, 74.8 | 7.6, 6.2, 6.8 | 609, 415, 587 |
| Different files, sharing | 73.8, 73.9, 74.5 | 7.0, 6.8, 6.9 | 528, 447, 564 |
| Different files, no sharing | 73.8, 73.9, 74.5 | 6.1, 5.6, 6.9 | 426, 435, 699 |

A fork after the first uploads about 0.4 MB instead of 18.5, and skips compression. It still reads and hashes every file, and syncs its
layer, so on a local store its latency is within the noise. With nothing to share, the lookups cost between 0 and 21% more CPU in these runs,
which the load does not let us resolve; they stop at the first directory that a reference lacks.

Sharing stays: 74% fewer bytes and about 60% less CPU at four forks, and more with each further one.

## Costs that were not measured

- A workspace that was shared from has dependants. When it is deleted the collector must trace it, and cannot free it unread.
- Its packs stay while any dependant needs a part of them.
- Only equal paths are compared. Forks that checkpoint at the same moment share nothing.
