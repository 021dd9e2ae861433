# Every repetition of a fork that could never be mounted was `outcome_unknown`

**Found** by a model tester: the worker died after the catalog's commit, and the fork's control socket lay below a file. 30 of 30 repetitions told the caller to repeat.

**Cause.** The fixes for [a replayed fork](repeated-failed-fork-keeps-workspace.md) and for [a takeover](failed-force-mount-gives-final-error.md) made each failure after a lasting effect `outcome_unknown`.

**Fix.** A failure that the request itself causes keeps its code: `invalid_argument`, `failed_precondition`, `not_found`, `already_exists`, `permission_denied` and `unsupported`.
Its message says that the workspace stays, or that the earlier mount is fenced. A cause that may end, such as `no_space`, still gives `outcome_unknown`, and a repetition after its end succeeds.

Deleting that workspace needs proof that it never had a mount. The catalog [has that now](repeated-failed-fork-keeps-workspace.md#after-a-restart) for a lost reply, so only a workspace that has had a mount stays.

**Test.** `TestRepeatedForkThatCannotBeMountedGetsAFinalError`. The tester's reproduction passes.
