# The documents of 0.2.0 contradicted each other in 15 places

A model reviewer found these while it listed the promises. Each was settled by reading the code and the bug's journal file. No test covers wording.

| Subject | What is true, and where it now stands |
|---|---|
| What removes unsaved changes | `discard`, which `run --rm` and `owner_pid` ask for in advance. The README says so |
| Small checkpoints in a store outage | They succeed if they are staged. The README links to the conditions |
| A lost `NAME@SEQUENCE` | It is not used again. That was a bug, and [sequence 0](sequence-zero-missing-after-recovery.md) has its own file |
| `unavailable` | The first save of a restore, an advance or an unmount stays. The CLI, API and client pages had omitted that |
| Writes of a fenced mount, and a full disk | Mappings are now stopped. The limit of the allocation to ext4 and XFS was only in layers.md, and is in guarantees.md too |
| The digest of a restored git repository | It is the target's, unless the target is a git import. The changelog was wrong |
| Stale builds after a restore | Some cases remain. The changelog and the recipe denied them |
| A layer that lost data | It is never checkpointed, and `rescue` saves it. The changelog said "never saved" |
| A removed host's id | It is rejected for 30 days, and the certificate name permanently. The comment in the protocol was wrong |
| The end of a restore's exemptions | A `keep_last` that raises the limit keeps them. The comment in the protocol was wrong |
| Progress counts | They start again with a new worker. The comment in the protocol was wrong |
| What depends on a clock | The grace window, the expiry of request ids, and builds that compare mtimes. Ages no longer do |
| The loss of a minority of servers | No data is lost, but with three servers a restart of another stops the service |
| A rescue after `remove-host` | It works until the snapshots are collected, with either form of the command |
| An uncached read in a store outage | It fails within 25 s |
