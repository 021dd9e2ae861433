# `tine write` reported `unavailable` after it had changed the file

**Found** by a model tester, who stopped the gateway between two parts. The advised retry of the append gave 1,049,588 bytes instead of 525,300.

**Cause.** The command returned a later part's error as it was. That part's id was also the first id with a suffix, which could exceed the limit of 80 bytes.

**Fix.** After the first part, `unavailable` and a rate limit become `outcome_unknown` with the first id, and every other error says that the file is partial. The parts' ids are hashed, as a move's steps are.

**Cost.** None.

**Test.** `TestWriteOfSeveralPartsSurvivesInterruptions`, "the loss of the gateway".
