# Assumption review: consensus, catalog, server, collection and backups

## Problem

These packages rest on go.etcd.io/raft 3.7.0, Pebble 2.1.7 and the store's contract. I read them beside Raft's `raft.go`, `rawnode.go`,
`read_only.go` and `doc.go`, for anything that loses an acknowledged write, forks a history or deletes a live pack. Of Pebble I read the
options, `Close` and the write categories; its other rows below rest on its documented behaviour and on the existing power-loss tests.

## Wrong assumptions

Each test failed before its fix.

| Assumption | What happens | Fix | Test |
|---|---|---|---|
| A Raft id may be derived from a name that is used again | **An acknowledged write is lost**, see below | A removed name is refused for good (`2121810`) | `TestNameOfARemovedServerIsNeverReused` |
| The address that a peer announces is the best one | A second process with that name receives the member's vote requests | The membership's address comes first (`2121810`) | `TestAnnouncedAddressDoesNotReplaceThatOfAMember` |
| A source that the mount pins needs no further check | After a restore the pin may be of a new checkpoint with a lost one's sequence. Publish accepted the lost one, whose packs `resume-gc` deletes | Every source's epoch is checked (`dec08a3`) | `TestFenceVoidsEveryLeaseAndSkipsEpochs` |
| Backups sort by age if they are named by the clock | One from a fast clock stays the newest. Restore chooses it, and later ones are pruned first | A name sorts after all listed ones (`67fa9ac`) | `TestBackupFromAFastClockDoesNotStayTheNewest` |
| Only one backup runs at a time | That held per server. A deposed leader could finish one whose parts the next leader had pruned | A backup confirms its term at the end (`67fa9ac`) | `TestBackupFailsIfTheLeaderChanges` |

Raft's documentation allows each id to be used once. I reproduced the loss with whole nodes: C is cut off and removed, and a new machine joins
as C. A and the new C acknowledge a write and stop. The old C returns, announces its address, and votes for B, which leads without the write.
The rejoin guard did not apply, because the old C never restarted. The simulation has one process per id, so it could not find this.

The price: a replacement needs a new name, and a move needs `peer_addresses` on every server. Recording incarnations in the log would allow
reuse, but changes the entry format and the guard. I did not build it.

## Assumptions that hold

| Of | Assumption | Why |
|---|---|---|
| Raft | Votes and acknowledgements leave only after the sync | They are the responses of `MsgStorageAppend` |
| | The state never runs ahead of the durable log | With asynchronous writes only stable entries are applied |
| | An unsynced commit index cannot hide a membership change | It is saved with the entry of the next change |
| | A read is not confirmed by an old heartbeat | The context is a counter, reset with the term, and stale terms are dropped |
| | A snapshot may be newer than the message that announced it | It is committed state, and its metadata is taken from the archive |
| | The applier is idle during an installation | The loop drains it first |
| Pebble | A checkpoint without a write-ahead log holds only flushed data | A flush precedes it, and the position is in the same batch as the rows |
| | The log is truncated only below durable state | `OnlyReadGuaranteedDurable` |
| | An iterator's error is not taken for the end of the rows | `Close` returns it, and the reader's error overrides every result |
| Store | A listing may be late or incomplete | It only proposes orphans, and a backup's parts go only after a GET of its manifest |
| | A DELETE may fail in part, or arrive late | Rows go after packs, and keys are not reused |
| | A tree may be unreadable | Its workspace keeps its packs and references |
| Catalog | Two collectors may overlap across leaders | Narrowing from an older view is dropped, and dead rows stay dead |

## Left alone

- Expiry by `--ttl` trusts the leader's clock. A clock that is far ahead deletes unmounted workspaces early.
- Restoring an old backup within 12 days of two successive recoveries gives command indexes below the lost ones. The ranges are disjoint, so the only
  effect is that those orphans stay until a later recovery.
- A backup holds no pack alive, as the manual says.

## Collection against its requirements

Each of the ten named races has a test in `races_test.go`, the fault suite collects every 20 ms, and `spec/collect.pml` models it without
dependencies between workspaces. Repeated after the fixes: `TestSoak` ran 100,011 checkpoints over 149 terms with no missing object and an empty store
at the end. A build without the source check was caught after 331 checkpoints, and one without the pack check by its own test.
The space tests bound the store and the checkpoint and pack rows.
