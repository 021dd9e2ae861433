# After the upgrade, a repeated mount returned before its restored files had their mtimes.

A model tester killed a daemon of 0.3.0 while it mounted a restored workspace, and started it upgraded. The repeated call succeeded while the replay ran in the background.
375 of 1,500 restored files then had mtimes from before the restore, so a build could be stale with no warning. Neither release showed it alone.

**Cause.** 0.3.0 removes its marker of an unreturned mount before the replay, and its repetition looks at the record's replays. This release looks only at the record's stage, which was `Mounted`.

**Fix.** Recovery takes a `Mounted` record with replays for `Opening`. The replays stay in the record until they end, so a second crash gives the same result. It costs nothing.

**Test.** `mount.TestRecoveredMountIsNotReadyBeforeItsReplay`, which fails without the fix.
