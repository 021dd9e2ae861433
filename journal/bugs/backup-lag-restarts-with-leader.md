# A new leader reports too small a backup lag

**Found** by a model tester. **Open.**

**How it shows.** The store is down, a fork is 32 s old, and the leader restarts. `tine cluster status` then gives a lag of 1.3 s, although a restore would lose the fork, and `TineBackupBehind` resolves for over 2 minutes.
A staged pack's age survives the election, so only changes without one are hidden. The row has the store's error again within seconds.

**Cause.** Only the store says how far the previous leader has shipped the log. `Shipper.Run` counts from the election until it can read that.

**Options, none of them built.** The leader could commit the time of its last shipped change, which needs a new catalog command, and one that does not itself count as a change.
The followers could learn it from the leader, which a restart of all servers would lose. The status could say that the lag is unknown, which needs a new field, and an alert that an ordinary election does not raise.

**Test.** `TestBackupLagSurvivesARestartOfTheLeaderInAnOutage` is expected to fail.
