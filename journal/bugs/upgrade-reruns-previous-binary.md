# After one `host upgrade --binary`, a plain upgrade ran that binary again

Found by a model tester. The upgrade reported success, and the newly installed package did not run.

The worker took the default from its own executable. The supervisor now passes each worker the path that it started with.
Reading `/proc/PARENT/exe` would have worked under an older supervisor too, but follows the old file when an operator moves that aside.

Test: `TestUpgradeDefaultsToTheDaemonsOwnPathAfterAnotherBinary`, which fails on 8467e9d. The tester's reproduction passes.
