# A checkpoint was lost when a host's endpoint failed over to a replica during a short store outage.

A model tester found this regression of the first version of [the read-back](../read-back.md). The store failed for 4 s, and one host reached a replica with the marker. Its checkpoint was staged,
then reported as stored, and `corrupt` afterwards. Release 0.2.0 repaired that pack from the host's copy.

**Cause.** If the leader could not confirm a pack within 2 s, the host's read-back decided. The author knew that, and took it for two independent faults. They are one:
a failover happens exactly when the leader cannot read the original.

**Fix.** An upload waits until the leader has found its pack. Otherwise the pack stays staged, or its checkpoint is `unavailable`.

**Cost.** Every upload now depends on the leader and on its store.

- A leader that alone cannot read the store delays unstaged checkpoints until it [resigns](leader-cut-from-store-never-flushes.md), which it now does with staging off too. A sole server with a wrong store stops them.
  `TestServerRejectsAnotherStore` asserted that an import succeeds there, and now asserts that it fails.
- An import pauses in a control outage, and fails if that outlasts its timeout.

**A failed attempt.** The confirmations first waited for the leader's own limit, which a slow store shrinks below one request. Forks and `mount --force` then starved again.
They now bypass it, and [wait for a limit on their host](confirmation-load.md) instead.

**Tests.** `TestHostOnACopyOfTheStoreSavesNothingWhileTheLeaderCannotRead` and `gc.TestLeaderThatCannotConfirmResignsWithStagingOff`. The tester's reproduction passes.
