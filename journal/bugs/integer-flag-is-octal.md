# `--keep-last 010` kept 8 checkpoints

A model tester saw it once, and a test reproduced it. A script that pads its numbers released two checkpoints more than it had asked for.

**Cause.** pflag parses integers as Go literals. That held for every integer flag, such as `--uid` of a token, and for the nodes' variables.

**Fix.** One wrapper around all integer flags reads digits as decimal. Sizes, durations and `--owner` have their own parsers.

**Test.** `TestArgumentsAreNotMisreadSilently`, which fails without the fix.
