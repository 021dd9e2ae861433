# A fork's `origin` was the source's mirror

A model tester found it. After `git remote set-url --add origin MIRROR` in the source, forks had only the mirror as `origin`. `git push` succeeded, and the primary never got the commit.

**Cause.** `git config --get` gives the last value of a key, and git fetches from the first URL. The daemon, the Go client and both SDKs had that mistake.

**Fix.** Each takes the first URL after the last empty one, which resets the list in newer versions of git.

**Not changed.** A fork has one URL, so it pushes only to the primary. An origin that starts with `~/` still becomes a path below the source, and fails with an error in a fork.

**Tests.** `TestOriginIsTheURLThatGitFetchesFrom`, `TestUploadedCommitHasTheRepositoryAndBranchOfALocalImport`, and the SDKs' tests through a gateway.
