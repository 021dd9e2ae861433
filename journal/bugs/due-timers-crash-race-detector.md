# Timers with no delay crash the race detector under synctest

## The problem

In one CI run on a loaded machine, the race build of the `hint` package's tests died in
`TestWriteReachesEveryHostInOneHopForEachLevel` with no Go stack:

    ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346 "((exiting || thr->fast_state.epoch() == kEpochLast)) != (0)"

The package had not changed. golang/go#78156 reports a failed check under synctest too.

## The cause

In Go 1.26.8, `unlockAndRun` in `runtime/time.go` runs every timer of a synctest bubble on one context of the race
detector. That is safe while only the bubble's root goroutine runs timers. But a timer that is already due runs on the
thread of the goroutine that starts it or receives from it, with no lock around the shared context. Two goroutines
in `time.After(0)` can therefore update it at once. This follows from the source; the crash was seen once, and was not
reproduced.

A copy of `runtime/time.go`, passed with `go test -overlay`, printed the callers of each timer that a goroutine other than
the root ran. It covered the synctest tests of the packages that CI runs with the detector, except the benchmark's.

| Package | Caller | Before | After |
|---|---|---|---|
| `protocol/hint` | The first retry, which has no delay | 1,128 | 0 |
| `protocol/staging` | A pack that is staged at once, and a fake PUT | 12,578 | 2 |
| `host/checkpoint` | Staging at once, the first retry of an upload, and a fake reply | 64 | Not measured |
| `server/gc` | The pace of deletions | 20 | Unchanged |
| `snapshot`, `base/tick` | The first retry of an upload, and a test | 3 | Unchanged |

## Options

- **Start no timer when the delay is 0.** This was chosen for the first two rows, in which many goroutines fire them.
  It changes no behaviour. The other rows remain possible causes, with about a hundredth as many timers.
- **Run these tests with `-cpu 1`.** No two timers could then overlap, but the slowest packages of the race phase
  would get one core. It was not tried.
- **Patch the runtime with an overlay.** That would remove the cause, but ties the tests to one version of Go's source.
  It was not tried.
