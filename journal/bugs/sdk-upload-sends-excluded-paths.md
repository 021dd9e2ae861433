# The SDKs read and send excluded paths in an import through a gateway

**Open.** A model tester found it, together with [the same bug of the Go client](gateway-import-reads-excluded-paths.md), which is fixed.

**How it shows.** An excluded file that changes or is unreadable fails the import. An excluded `.env` is sent to the host, unpacked in a private scratch directory, and removed with it. No checkpoint has it.

**Cause.** The Python and TypeScript SDKs archive the directory with `find` and `tar`, and have no matcher for the patterns.

**Options.** These were weighed by reading, and none was built.

| Option | Why not |
|---|---|
| `tar --exclude`, `find -path`, or `git check-ignore` | Their rules differ from Tine's, in which no wildcard matches `.git`. A pattern such as `.*` would silently drop a repository that the workspace saves |
| A matcher in each SDK | It is the likely fix. It takes two more copies of about 300 lines, on byte strings, and a differential test against the Go matcher, since any difference loses a file silently |

Until then, `tine import` leaves such paths out, and `upload` takes any archive that the caller has made.

**Test.** `TestUploadOfAnSDKOmitsExcludedPaths`, marked as expected to fail. It runs the Python SDK.
