# A token in `.git/config` reaches every fork, despite `--exclude '.*'`

**Found** by a model reviewer in the documents. **Open.**

**How it shows.** A job sets `http.extraHeader`, as CI checkouts do, and saves a checkpoint. A fork of that has the header.

**Cause.** A checkpoint has every file that is not excluded, and only the pattern `.git` excludes anything in a repository.

| Option | Why not |
|---|---|
| Let `.*` cover `.git` | Workspaces that have this pattern would silently stop saving their commits |
| Remove known keys from the saved file | The checkpoint would silently differ from the mount, and a restore would break the job's next fetch. A token can be in any value, such as a URL or an alias |
| Reject such a checkpoint | A job that has a token could not save its work, in a drain either |

Tine cannot tell a secret from other bytes, so every default either saves some secret or omits some work. Pass a token through `GIT_CONFIG_COUNT` or a credential helper outside the mount.

**Test.** `TestForkLacksATokenFromTheRepositoryConfiguration` is expected to fail.
