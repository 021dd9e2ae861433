# After a restore, an output whose input is excluded can look fresh, and the restore only warns

Found by a model tester: `bundle.js` was restored with a new mtime, while the excluded `node_modules/library.js` stayed at its
later version.

**Open.** No choice of mtimes fixes this. Take a restored file R and an excluded file E that was written after the checkpoint. If R is a
source and E its output, R must end up newer. If E is the input and R its output, R must end up older. Both histories can leave
the same metadata, and equal mtimes rebuild neither. The tester's other proposal, to leave R old, would make every excluded
`build/` stale, which is the commoner case.

Two such histories differ only in the text of an unchanged `Makefile`, and a build tool may be any program, so a restore cannot tell them apart.
With GNU make, and the content of R not matching that of E:

| Rule | R older than E | Equal | R newer than E |
|---|---|---|---|
| `R: E` | Rebuilt | Stale | Stale |
| `E: R` | Stale | Stale | Rebuilt |

No column rebuilds both, so accepting needless rebuilds does not help, and neither does changing E's mtime. make also rebuilds a missing file, but deleting R fails the restore, and E may be the only copy of an input.

So the restore keeps the order of the last column, and now warns, with both paths, if an excluded path may be newer than a restored file was. It
does not look inside excluded directories, so most restores beside one warn. The cost is a listing of the excluded changes.

Test: `TestOutputThatCanLookFreshIsReported`. Its first version had only an excluded file, and passed while the tester's directory
still gave no warning. The tester's reproduction accepts the warning, and passes.
`TestRestoredOutputOfAnExcludedInputIsRebuilt` shows the stale output, and is expected to fail.

**Mitigation.** With [`--mtimes=stored`](../restore-time-modes.md) the restored output keeps its old mtime, and is rebuilt. The warning names that mode. `TestStoredMtimesRebuildWhatExcludedAndExternalInputsAffect` shows it.
