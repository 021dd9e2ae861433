# After a restore, a stale output looked fresh if its input was in a sibling directory or was a generator

Found by a model tester, with make and cargo. A restored output gets a new mtime, so each newer input needs one too. Three guesses
from names narrowed that search: inputs lie below the output's build file, sources are not generated from sources, and nothing
compares mtimes below `go.mod` or `package.json`. Ordinary projects break each of them.

The search now covers the whole mount, and every newer file gets a new mtime, whatever its name. Build files only choose where to
spend the limits in a mount that is too large for that. Such a restore always warns, and leaves object files old, so that they are
rebuilt. [A later fix](restore-stale-in-large-mount.md) searches a mount of any size, and leaves only the limit on copies.

The costs: a restore lists up to 5,000 entries of the base and copies up to 64 MiB, also with no build file. Restoring an old
source now renews all newer sources, so excluded outputs of those are rebuilt without need. The files of one git import share an
mtime, and are spared.

Two unit tests and one case of `TestOutputThatCanLookFreshIsReported` asserted the guesses. They now assert the order itself.

Test: `TestStaleOutputStaysStaleWhateverTheNamesAre`, and two cases of `TestNoBuildIsStaleAfterARestore`. The tester's
reproduction passes. With the search limited to build files, and sources not renewed after sources, all five cases of the first have the wrong order.
`TestUnchangedFilesThatAreNotNewerKeepTheirTimes` passes then: it guards against renewing too much, and fails if equal mtimes are renewed.

The case "only what a restored source affects is rebuilt" relied on the second guess too, but only when its sources were written in different
ticks of the clock, so it failed now and then under load. Its sources now share an mtime, and it expects the same two outputs.
