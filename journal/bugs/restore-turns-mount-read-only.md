# A successful restore left a nearly full layer read-only

Found by a model tester, in 3 of 3 runs. A layer was at 96% of its limit, and a restore replaced its large file while another mount's job wrote temporary files.

**Cause.** The other job's growth made the limiter walk the layer while it held both versions. After the restore, that measurement was compared with the limit without the extra space, and nothing cleared the error.

**Fix.** That of [an interrupted restore](interrupted-restore-never-ends.md): only a walk that began after the restore can set the error, and the error follows the usage. The tester's reproduction then passed, with five restores.

**Test.** `layer.TestOverrunIsSuspendedDuringARestore`.
