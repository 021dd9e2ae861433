# `advance --force` keeps a file's old line endings if the checkout's attributes already equal the target's.

**Open.** A model tester's fuzzer showed it, and another model tester reduced it. The target commit drops a file's `eol=crlf` and keeps its blob, and the job has deleted `.gitattributes`.
After the advance the file still has CRLF. `git status` is clean until a `touch`, and then lists the file as modified. That happened in 2 of 2 runs. f4357d8c has it, and 0.2.0 does not.

By the tester's report, `ident`, an edit of `.gitattributes` and a move of `HEAD` with git have the same effect. Stock git does not convert such a file again either, but an advance otherwise does.

**Cause, by reading.** `inspectCleanFile` keeps a file whose conversion is the same before and after the advance. It takes the first from the checkout's present attributes, not from those under which the file was written.

**No fix was built**, for lack of time.

**Test.** `TestForcedAdvanceConvertsAFileAfterTheJobHasDeletedItsAttributes` in `test/git` is expected to fail. It passes if the job deletes another file instead.
