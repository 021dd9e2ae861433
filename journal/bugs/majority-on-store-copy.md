# If a host and most servers reach a copy of the store, checkpoints go only there

This bug is open. A model that reviewed the documents' caveats listed it, and a test in one process reproduced it: with two of three servers on a copy that has the marker, the leader confirmed a pack that the original lacked.
Such a checkpoint is corrupt once the endpoints lead to the original again.

**Cause.** A pack counts as stored once [a majority of the voters finds it](leader-confirms-pack-in-store-copy.md), and a complete copy equals the original in every byte.

**Options.** Neither was built.

| Option | Why not |
|---|---|
| One server that does not find the pack vetoes it | One server with a wrong endpoint, or a lagging replica, would then stop every upload. A slow server's veto also comes after the acknowledgment, unless each upload waits for all servers |
| The catalog records the store's address, and a move needs a command | It misses a change of DNS or of a proxy, and breaks the documented move |

**No fix is possible.** Call the two stores A and B, and let the host and two servers reach B. Either B is a stray copy, or the store has moved to B and the third server still has the old address.
The second case is [one node on another store](leader-confirms-pack-in-store-copy.md), which must not stop uploads. Every request and reply is the same in both, including probes that the servers write for each other,
because only the operator knows which store is meant to last. A rule that rejects the first case rejects the second. If all nodes reach the copy, there is not even a disagreement to observe.

**Remedy.** Deny the cluster's credentials write access to every copy of the store. After such an event, copy the new objects back to the original, and run `tine verify --all`.

**Test.** `TestMajorityOnACopyOfTheStoreConfirmsNoPack` is expected to fail.
