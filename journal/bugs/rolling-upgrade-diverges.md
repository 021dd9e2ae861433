# Servers of two builds with one format version applied a selection differently, and acknowledged checkpoints were lost

**Found** by a model tester, minutes after the change had landed, and before any release. It upgraded three servers from f4357d8c one at a time, while `delete --selector` took a workspace that was being read.
The old follower kept that workspace, and so rejected the next fork of its name. When it became the leader, that fork's checkpoints were gone.

**Cause.** Several fixes changed the effects of commands under a new field, `Command.revision`, so as not to raise the format again. That kept the replay of old logs right. But an old server ignores a field that it
does not know, and applied the new commands by its own rules. `is_repair` had no condition at all.

**Wrong guess.** The developer saw that mixed servers would diverge, and relied on the changelog's "stop all servers", which spoke only of the releases.

**Fix.** Format version 4 replaces the field, so an old server stops at the first such command. `is_repair` has an effect only from that version on.

**Cost.** Servers of f4357d8c must be upgraded together, and cannot go back.

**Tests.** `TestEffectsChangeOnlyWithTheFormatVersion` encodes recorded commands anew, and fails if their effects change while the version does not. It fails on the faulty commit.
A new version needs a new file of logs: the commands that the package's tests apply, with the digest from `replayLog`.
`TestCommandsOfEarlierVersionsKeepTheirEffects` now also has logs of version 3, with the results of f4357d8c.
