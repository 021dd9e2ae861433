# Assumptions of the host about S3, FUSE, overlayfs and git

A model that did not write this code read `host`, `supervisor`, `localdir`, `store` and `gitrepo` against minio-go 7.4.1, Amazon's
documentation of delete markers, `fs/fuse/dev.c` with the patches to its resend function, `ovl_rename`, and git's `credential-cache.c`.
Where no source was at hand, it ran an experiment on Linux 7.3 with git 2.39.5 and 2.56. Nothing ran against Amazon S3.

## Wrong, and fixed

Each has a test that failed before its fix.

| Assumption | Fact | Consequence | Fix |
|---|---|---|---|
| A read lease on a file of the mount is refused while any process can write to it | A mapping refers to the layer's file alone, so after `close` the overlay's inode has no writer | `restore` replaced a mapped file and reported success. The job's later stores went to a deleted file | The lease is taken on the layer's file |
| A failed refresh of credentials is an error | minio-go's chain drops every error and answers "anonymous", even while the old credentials are valid | One timeout of the metadata service would fail checkpoints and reads as `permission_denied`, which nothing retries | The last credentials serve until they expire. With none, no request is sent |
| A credentials file is read once | It has no expiry, and so counts as expired for every request | A parse under a global lock for each request, and a failure while the file is rewritten | The same cache, with at most one read a second |
| The region only signs a request | minio-go also replaces an Amazon endpoint's host by that region's | `https://s3.eu-west-1.amazonaws.com` with no region went to us-east-1 | The endpoint's region precedes the environment and the default |
| Throttling is 503 or 429 | minio-go also retries four throttling codes, whatever their status | With status 400 they were a final `failed_precondition` | They back off as `SlowDown` does |
| `.git/index` holds every entry | With `core.splitIndex` most are in another file | After a lost change log, the hook could omit a deleted file | Such an index counts as unreadable, so git examines every file |
| An exclude pattern has no carriage return | git accepts CRLF and a byte order mark | Patterns from a Windows `.gitignore` were refused, and a mark made the first one match nothing | Both are removed |

Documented instead of fixed: on a versioned bucket a deletion only adds a marker, so collection frees nothing without a lifecycle rule.
The kernel's resend had two bugs in 6.9.0 (a non-atomic flag update and a stale `FR_SENT`). Later patches also describe a race
between a resend and a client that is killed during it, which Tine cannot avoid.

## Right

| Assumption | Checked |
|---|---|
| `MaxRetries: 1` sends a request once, and redirects are not followed | `executeMethod`, `privateNew` |
| The HTTP transport never repeats a PUT by itself | The request has a body and no `GetBody` |
| A PUT is signed with the digest that Tine gives, in one piece | `newRequest` |
| A failed batch deletion is reported | `removeObjectsIter` yields the error for each key. It drops only `InvalidArgument` and `NoSuchVersion` |
| A resend covers every request that was read and not answered | It moves the processing lists. One that a dying thread is still reading is on another list, which is why the supervisor repeats it |
| A late reply to a resent request is refused, or as good as the new one | The first resend changes the id and later ones do not. Every request is a read of immutable data |
| overlayfs has `RENAME_EXCHANGE` and `RENAME_NOREPLACE` | `ovl_rename`. The copy-up can fail with ENOSPC, which now has a test |
| `git credential-cache get` relays its input, half-closes, and starts no daemon | `do_cache`: only `store` has `FLAG_SPAWN` |

A 404 with no XML body, as from a proxy, counts as "no such key". A read then fails and the collector's trace fails closed, so it was left alone.

## A discard during a fork

`TestCrashAtEveryStep` once ended with a pin left. By the logs' timing, a fork had timed out at its client after taking its lease, the
client's discard of that path got `not_found`, and the fork then finished. A path that is being mounted now answers `unavailable`.

## Files that users write

Configuration files, certificates, a credentials file and exclude patterns were rewritten in 11 to 28 ways each: encodings, line ends,
spacing, letter case and paths. Only the exclude patterns above were refused in an ordinary form, and none was misread.
39 such variants of text files went through `diff --patch | git apply` unchanged.

## Flaky tests

| Test | Runs on two cores | Cause |
|---|---|---|
| `TestKeyThatAPausedGarageNodeReceivedIsNotAcknowledged` | 1 failure in 49, then none in 42 | No PUT was left in doubt. The likely reason: `kill` returns before a process has stopped, and its other threads serve on until one is scheduled to take the signal. The test now waits for the stop |
| `TestRacingCommandsFailClearlyAndLeakNothing` | No failure in 73, before any change | Not reproduced. Reading found two ways to fail it, and both are closed, with no test of their own: a failed build did not look for a takeover while a reconciliation was pending, and two mounts that bound one socket path at once got `internal` |
| `FuzzParseRef` | No failure in 241 | Not reproduced, and no failing input was saved. Before 1.27, Go can fail a run as its `-fuzztime` duration ends ([golang/go#75804](https://github.com/golang/go/issues/75804)). A count avoids that |
