# One channel for hints

## Problem

Profiles and the list of resident packs lived in the memory of one host, and a host learned of a trunk only from its own job. Three things needed a channel: what must
outlast every host, what must reach 1,000 hosts within milliseconds of being learned, and each commit of a trunk. None of it has to be right.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| Rows of the catalog | A storm's first second makes about 30 additions. Each would be a log entry of up to 100 KB, kept in every backup, for data that may be lost |
| Hosts poll the leader's memory | A hot set of 160 KB is 160 MB for 1,000 hosts, 1.8 s of the leader's link at 90 MB/s, just as 5,000 forks need it |
| Objects in the store | A key is written once, so each version needs a listing to be found, and a collector. It is also the part that a wiped storm waits for |
| A broadcast from the coordinator | Hosts have connections only to the 128 owners, so it cannot reach the others, and a host that starts later has missed it |
| **A last-writer-wins map, pulled down a tree of the owners** | Chosen |

Every node holds the whole map, so no role has state to hand over, and a server is one more replica that writes its copy to a file. An exchange carries the 8-byte ids of all
that the caller has, at most 16 KB. A cursor would be smaller, but needs a resynchronization whenever a parent changes, which is this same exchange.

In a simulation with 127 hosts in a binary tree, a write reaches every host in one hop for each level. With 100 writes a second for 10 s, a server gets fewer than 40 calls.
The channel's delay on the real fleet was not measured apart.

## Traps

- **Lifetimes.** An absolute expiry needs common clocks. A remaining time grows by the transit time at each hop, so two nodes could keep one hint alive for ever. It travels in whole seconds, rounded down.
- **A full map.** A parent that rejects a hint reports the same difference at once, again and again. After one offer the child therefore waits only for what it lacks itself.
- **Deletions.** A tombstone first lasted as long as its hint, a week. Many short-lived trunks would have filled the map with them, and the eviction of the oldest write would have taken
  the hot set of a trunk that had not changed. Tombstones now last an hour, and are evicted first.
