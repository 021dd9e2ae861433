# `gc --dry-run` beside another collection reported corrupt trees that were intact

**Found** by a model tester: 6 of 26 dry runs, while jobs with `--keep-last 1` saved.

**Cause.** The dry run opened its view, and then waited for the running cycle. That deleted packs which the view still retained.

**Fix.** The dry run waits first.

**Test.** `TestDryRunOpensNoViewWhileAnotherCycleRuns`. The tester's reproduction passes, with 0 of 23.
