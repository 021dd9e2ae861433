# A repeated request was `invalid_argument` if it named its mount by a directory without a slash

A model tester ran `tine checkpoint work --request-id c` twice, for the workspace `job` at `./work`. The error advised a new id, which would repeat the effect. 0.2.0 has the bug too.

**Cause.** The command line tries a word as a name, and then as a path. The id was bound to the path, so the repetition's first try was rejected, and its second never came.

**Fix.** The request log says when a request differs from its first try only in its selector. The command line then sends the path, also if that is no mount point any more: the log accepts it only for the first try's mount.

**Wrong first fix.** It sent the path after every error about a reused id. Two existing tests failed, because the catalog gives that error too, after the word has already selected a mount.

**Test.** `TestRequestThatNamedItsMountByDirectoryCanBeRepeated`.
