# After an advance during a merge, the next commit marked the branch as merged without its changes

Found by a model tester. `advance --force` and `fork --advance` reset the files and the index, and left `.git/MERGE_HEAD`. A merge
that changes no file passed even without `--force`.

The cause was wider than that file: an advance edited five entries of `.git` and assumed that nothing else there mattered. It now
lists `.git` and parses its configuration first.

| State | What an advance does |
|---|---|
| A merge, rebase, `am`, cherry-pick or revert | A conflict. With force it deletes the state, which stays in the checkpoint before |
| A skip-worktree or assume-unchanged flag, which the new index would drop | A conflict |
| An unknown name in upper case, an unknown `extensions.*`, a symlinked `refs`, a sparse checkout, `core.autocrlf=true` | Rejected, also with force |
| Any other name, such as a tool's directory | Kept |

Rejecting every unknown name was considered and dropped. Editors and hook managers keep files in `.git` that git never reads, so
`git checkout` keeps them too. git itself names its commands' state in upper case, and announces layouts in `extensions.*`. The
user's global configuration and included files are not read: an advance works on snapshots, and a fork has no user yet.

The daemon must not run git on a job's files, so `gitconfig` parses them; a test compares it with `git config --list`. The cost is
one more directory listing and file read, and the new rejections.

Test: `TestAdvanceEndsAnUnfinishedCommandOnlyWithForce` with six commands, and `TestAdvanceRejectsWhatItCannotMove`. The tester's
reproduction passes.
