# `advance --force` kept a file's old line endings if the checkout's attributes already equalled the target's

**Fixed.** A model tester's fuzzer showed it, and another model tester reduced it. The target commit drops a file's `eol=crlf` and keeps its blob, and the job has deleted `.gitattributes`.
After the advance the file still had CRLF. `git status` was clean until a `touch`, and then listed the file as modified. That happened in 2 of 2 runs. f4357d8c has it, and 0.2.0 does not.

By the tester's report, `ident`, an edit of `.gitattributes` and a move of `HEAD` with git have the same effect. Stock git does not convert such a file again either, but an advance otherwise does.

**Cause.** `inspectCleanFile` kept a file whose conversion is the same before and after the advance. It took the first from the checkout's present attributes, not from those under which the file was written.

**Fix.** No history is needed. If no filter applies, and the conversion after the advance has the effect of the import's, the target's file is what a checkout gives, so the advance writes it.

The first version did that only with `--force`. But a job that copies the target's `.gitattributes` into its checkout has no conflict, and met the same fault without it. So an advance without `--force` now replaces the file too
if its bytes are an import's or its blob's. Other bytes may be the job's own, such as line ends that `git add` has normalized, and stay. The cost is one read of each clean file that differs from the target's although its blob does not.

**Tests.** `TestForcedAdvanceConvertsAFileAfterTheJobHasDeletedItsAttributes` and `TestAdvanceConvertsAFileAfterTheJobHasCopiedTheTargetsAttributes`.
