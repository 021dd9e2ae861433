# A failed export through a gateway left a partial tree

**Found** by a model tester. The host went down, and the export was `unavailable` with 11 of 60 files in the directory, one of them truncated. The retry was `already_exists`.

**Cause.** The command extracted the archive straight into the directory, and removed nothing.

**Fix.** It extracts into a private subdirectory, which it removes after a failure, and moves the entries up once the stream has ended.
After SIGKILL that subdirectory stays, and the user must remove it. The result still has no checkpoint, since the archive's stream names none.

**Cost.** One rename for each entry of the root.

**Test.** `TestExtractWholeLeavesNothingAfterAFailure`.
