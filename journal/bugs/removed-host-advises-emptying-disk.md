# A removed host was advised to empty the data directory that held its unsaved changes

**Found** by a model tester that followed the runbook for a lost machine which returns. With a new certificate, `rescue` failed with "start the host on an empty data directory". Following that deletes the layers. Release 0.2.0 has the same message.

**Cause.** The host only needs a new id, and the message named the crudest way to get one. So did that for an id under another certificate's name.

**Fix.** Both messages, and the runbook, say to delete only `host.json`, as for a clone. The mounts are then fenced, and can be rescued.

**Test.** `TestRejectedHostIDGetsAdviceThatKeepsItsLayers`.
