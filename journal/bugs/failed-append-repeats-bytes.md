# A repeated append wrote the start of its data twice

**Found** by a model tester. `tine write --append` got `no_space`, and its repetition succeeded with 8,650,752 bytes instead of 8,400,608.

**Cause.** The write stored some bytes and failed. The host took every error but `outcome_unknown` for a rejection, and freed the request id.

**Fix.** A write that has changed the content keeps its id, so the repetition of an append fails with `failed_precondition`, as after a crash.
Truncating the file back would allow the repetition, but could remove what a job has appended meanwhile.

**Cost.** The caller must write that file again.

**Test.** `TestWriteOfSeveralPartsSurvivesInterruptions`, "a full layer".
