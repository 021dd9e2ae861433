# `delete --selector A --selector B` ignored A

Found by a model tester: another team's workspace matched B alone, and was deleted. The flag was a plain string, whose last
value wins, although `--label` beside it is repeatable.

Repeated selectors are now joined, so all must match. An empty one among them is an invalid term, and is rejected.
`--older-than 30d --older-than 1d` widened a deletion in the same way; the largest age now counts. `list` shares both flags,
so it still shows what `delete` would take. A usage error was the alternative, and would have broken a wrapper script that
adds its own selector.

Test: two rows of `TestFlagsReachRequest`. The tester's reproduction passes.
