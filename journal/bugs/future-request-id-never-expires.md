# The result of a request id from the future never expired

**Found** by a model tester. A job checkpointed with a UUIDv7 that was dated a century ahead, and its row outlived the retention and the workspace.

**Cause.** The catalog keeps a result until its id's own time, so that a retry cannot run twice. Nothing bounded that time.

**Fix.** A host rejects an id that is dated more than a day ahead of its clock. Capping the row's time in the catalog would let such an id execute again. Rows that exist stay until their date.

**Test.** `TestRequestIDOfTheFarFutureIsRejected`.
