# A restore deleted an excluded file of the base, and restoring back did not return it

Found by a model tester's fuzzer, in 5 of 28 seeds. Before it removed a directory, a restore looked for excluded files in the
layer and among the excluded changes. An unchanged file of the base is in neither.

With exclude patterns it now also walks that directory in the head. The removal reads the same entries anyway.

Test: `TestRestoreKeepsAnExcludedFileOfTheBase`. The tester's reproduction passes.
