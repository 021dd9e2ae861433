# A test of an ended backup could finish while the server still ran its call

A model developer found it by reading `TestBackupThatAnotherLeaderHasEndedGetsNoManifest`. It has not been seen to fail.

**Cause.** The client repeated the backup for 2 s, and the test took the client's timeout for the end of the last try. That try could still reach the store after the fault was removed, or fail an assertion as the server stopped.
On a slow machine the test could also pass with no backup begun.

**Fix.** The test makes one try, inside the server, with no timeout. It now also requires the error that names the other leader.
