# The tests of `internal/host/checkpoint` crashed when they were repeated, because a pooled zstd encoder outlived its `synctest` bubble.

A model developer saw `receive on synctest channel from outside bubble` with `-count=5`. The product was not affected.

An encoder creates a channel at its first use, and the process-wide pool handed it to a later test. Two other packages encoded one frame before their bubbles, which left the same crash to any second encoder that concurrent calls created.

These packages now call `pack.PreallocateCodecs` at their start. It creates the decoder and a full pool, and no later encoder enters the pool. A temporary panic for any use of a codec in a bubble showed no further package.
`go test -race -count=5` of the package crashed before, and passes.
