# `import --git` through a gateway always made the branch `master`, and could upload another repository

A model tester compared the same commands over the socket and through a gateway. No release has either bug.

| Difference | Cause | Fix |
|---|---|---|
| The branch was `master`, so `git diff origin/main` failed in each fork, and a push addressed the wrong branch | The upload had only a commit's id, and the host took the `HEAD` of its scratch repository for the source's | The upload names the revision's ref and the current branch, and the scratch repository gets both. The import's own rule then chooses |
| With `GIT_DIR` set, as in a hook, the upload had that repository. For a plain directory it had the enclosing one | The client ran `git -C PATH` with its own environment | It drops the variables that name a repository, and requires the top of a worktree or a bare repository |
| With a relative or malformed `remote.origin.url`, `origin` was the host's scratch directory, which no longer exists | The import falls back to the source's path, and the upload did not have that | The upload has `source_path` |

The Go client and both SDKs had the same code. The host names the repository with `--git-dir`, which also skips git's check of its owner. A client keeps that check, since a partial clone's configuration can name a program to run.

**Tests.** `TestUploadedCommitHasTheRepositoryAndBranchOfALocalImport`, and the SDKs' tests of a gateway.
