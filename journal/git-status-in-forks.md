# A first `git status` that examines nothing

[git-ordinary-clone.md](git-ordinary-clone.md) later replaced the socket, the line in `info/exclude` and `info/attributes`, and added stat data.

## Problem

Prototype figures at 2M files: the first `git status` in a fork takes 50 s untreated, 0.7 to 1.4 s with an fsmonitor hook
and a primed untracked cache, and 9 s if the fork is at another path than the cache records. Relaxing `core.checkStat` misses
edits. The recipe left open how the hook reaches the daemon, what a token means in another fork, and who fixes the path.
Later figures are single runs on a shared 32-core VM with a load average of 30 to 100.

## From the hook to the daemon

| Option | Verdict |
|---|---|
| Run `tine` | A container has no such binary, and one inside the snapshot fits one architecture |
| A FIFO | The shell's open blocks for ever if the daemon is gone |
| A log file that the daemon appends to | It lags, and a late line is a wrong answer |
| A magic file in the lower filesystem | That is shared by all forks, and cached for ever |
| A socket in `.git`, with `git credential-cache get` as the client | Chosen. It relays its input and the reply, and is there wherever git is |

The reply ends in a marker, so a daemon that dies mid-reply gives a failure and not a short list. If a later git changes that
client, the hook fails and git is slow but right.

## Tokens across forks

A checkpoint's index has a token of a layer that the fork does not have.

| Option | Verdict |
|---|---|
| Say that everything changed | git reads all 8 GB in every fork of a fork, since stat data does not carry over |
| Report the difference from the imported snapshot | Wrong for a file that was added to the index and then deleted |
| Report everything since the import, always | Over 100 paths make git rewrite its index on every command |
| Each checkpoint saves the paths changed since its index's token | Chosen. It costs one file in which a snapshot differs from its mount, which `diff`, `restore` and `import DIR` must know about |

The layer's log is lost when a worker restarts, and after about 40,000 paths, which one package installation reaches. Then
the reply is whatever the layer holds, plus the names that the index has in a written directory and the mount lacks.
`git status` right after a worker was killed took 2.5 s at 2M files.

## The recorded path

git drops the cache before it runs any hook, and only git knows the path in a container.

| Option | First status at 2M files |
|---|---|
| Do nothing | 142 s with cold directories, 20 s with warm ones |
| Rewrite the index at mount | Not built: 182 MB written for each fork of a storm, and wrong in containers |
| `core.untrackedCache=keep` | Not built: git then warns and lists every directory each time |
| Hold git's open of a configuration file with a fanotify permission event, and rewrite the index meanwhile | 1.15 s (git 2.39) and 1.29 s (2.56), of which the rewrite is 0.13 to 0.16 s |

An event on the index itself comes too late to rename a new one over it, and patching it in place is not atomic when the
path's length changes. The same event creates the socket, so a fork that never runs git writes nothing. At first any open did
that; `tar` would then have seen `.git` change while it read it.

**A race that I thought could not be lost.** The mark was first set in the background, so that a fork never waits for a fetch.
At a load average of 100, git got there first in one of five forks, and that status took 127 s; on a small tree it was 1 of 240.
Now the mark is set before the fork's reply whenever the directories are cached: 0 of 240. On a cold host the race remained,
which seemed harmless since git needs the same fetches and one more. It stopped being so when the watch also began to adapt Tine's defaults and the paths of linked worktrees.
While the fetch runs, the daemon now holds every open in the mount, with the mark that a cold mount has for its databases anyway. An open below a `.git` first sets the watches, from the directories that its own lookups have fetched.
git opens `HEAD` before any watched path, so it is never first. A second fanotify group for this was rejected, since root has only 128. The background fetch is also repeated after an outage of the store, where it used to give up.

## Traps in git, 2.39 and 2.56 alike

Each has a test that fails without its remedy.

| Trap | Remedy |
|---|---|
| After the reply "everything changed", `git add FILE` saves the new token beside the unchecked untracked cache, and the next status misses new files | The hook appends a comment to `.git/info/exclude`, which discards the cache |
| For `dir/`, git invalidates the listing of the parent only. After two directories are swapped, it trusts the old ones below | The reply names a dummy file in each cached directory below it |
| With `* text=auto`, git identifies `.gitignore` by another hash than its blob's, and discards the primed cache | `.gitignore -text` in `.git/info/attributes` |

My first tests of the first two passed with the remedy removed. Filling in an entry's stat data invalidates its directory too,
which hid the stale cache.

A model test applies 150 random operations, with forks, restarts and absent daemons, to a mount and to a plain clone. One of
its first 80 runs differed: an edit that kept size and mtime, within the second of the file's last ctime. Stock git on ext4
misses that too, so the test now waits for the next second. 200 runs then agreed.

## What stays slow at 2M files

The target for the first status is 1.5 s, and it is missed more often than met here: 1.15 and 1.29 s in the first two
runs, 1.38 to 1.74 s in ten later ones, and medians of 1.5 to 2.2 s in four runs of `tine bench git`. A second status, in which
Tine does nothing but answer the hook, took 1.1 to 1.8 s in the same runs. In one trace git spent 0.18 s loading the index,
0.35 s and 0.15 s in two single-threaded passes over entries that it then skips, and 0.07 s in the untracked cache.
`index.threads` of 4, 8 and 16, `core.preloadIndex=false` and tracing were all within the noise, over five alternating runs.

A second look, at a load average of 95, found little that is Tine's. Of 1.67 s, the rewrite took at most 0.24 to 0.38 s and the hook about 0.1 s.

| Idea | Verdict |
|---|---|
| Keep the SHA-1 state of the index's unchanged prefix | Not built. The rewrite's 0.13 to 0.16 s is the speed of SHA-1, but the 182 MB must still be written |
| A split index, so that only a small file is rewritten | Not built. git sets the shared file's mtime when it reads it, which would copy that up |
| Huge pages for git's heap. Its `fork` for the hook write-protects every page, and the refresh then writes to each entry | 1.49 to 1.30 s, medians of four alternating runs. Only the job's environment can ask for it, so docs/git.md mentions it |

git's own index write takes about 2 s, so `add`, `commit` and the first status after an edit take 2 to 4 s,
`stash` 17 to 19 s and `add -A` 9 to 19 s. `index.skipHash` is off: git 2.39's `fsck` rejects such an index, and `git status`
relies on the checksum to notice that another command has replaced the index.
