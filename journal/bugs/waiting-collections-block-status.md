# `tine gc` ignored its timeout in a store stall, and blocked `cluster status`. Fixed.

A model tester paused the store, and started 20 calls of `tine gc --timeout 2s`. They failed one at a time, 25 s apart. Meanwhile `cluster status` and `suspend-gc` were rejected as overloaded by idle servers.

| Cause | Fix |
|---|---|
| Each waiting collection held one of the 16 slots of the operators' calls. So did each waiting backup | Collections and backups each have their own admission class |
| The host counted the call as advancing for as long as its renewals succeeded | The host sends its timeout. The leader reads the store's marker every second while the call waits or runs, and ends the call once no read has succeeded for that long |

Counting the cycle's own operations as progress was the alternative. A healthy cycle has long phases without any, such as the backup after a restore, and a short timeout would have cut those off.
The price is that a store which serves reads and stalls only deletions still ends each waiting call by its cycle's own error, in series.

**Cost.** One more field in the request, which an older host leaves 0, and about one GET a second for each waiting call. Concurrent ones share it.

**Tests.** `TestCallsThatWaitForTheStoreDoNotBlockTheStatus` and `TestWaitingCollectionsEndAtTheirStoreTimeout`. In the reproduction no call is left at the first look, after 6 s.
