# A repeated request was `invalid_argument` if it named its mount by a directory without a slash

A model tester ran `tine checkpoint work --request-id c` twice, for the workspace `job` at `./work`. The error advised a new id, which would repeat the effect. 0.2.0 has the bug too.

**Cause.** The command line tries a word as a name, and then as a path. The id was bound to the path, so the repetition's first try was rejected, and its second never came.

**Fix.** If a request differs from its first try only in its selector, the error quotes the first one. The command line sends the path only if it is exactly that, also if it is no mount point any more.

**Wrong first fix.** It sent the path after every error about a reused id. Two existing tests failed, because the catalog gives that error too, after the word has already selected a mount.

**Wrong second fix.** It sent the path whenever only the selector differed. The log accepts any path inside the first try's mount, so inside mount A, `checkpoint B` with an id of A was acknowledged with A's result. A model tester found that within minutes.

**Tests.** `TestRequestThatNamedItsMountByDirectoryCanBeRepeated` and `TestRequestIDOfTheCurrentMountAcknowledgesNoOtherWorkspace`.
