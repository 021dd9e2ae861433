# On a slow store, a fork of a workspace that kept saving never succeeded.

A model tester found it with store requests of 1.5 s and a checkpoint each second. The fork waited for the head, and then resolved the name again, to a newer staged head.

The cause and the fix are those of [force-mount-cannot-fence.md](force-mount-cannot-fence.md), which also covers read-only mounts, restores and `import --base`.

**Not chosen.** Forking the checkpoint that was awaited: under `--keep-last 1` it is trimmed by then, and the changed ref would break the repetition of the request id.

**Test.** `TestHolderThatKeepsSavingOnASlowStoreStarvesNoCall/fork`, which uses `--keep-last 1`. The tester's reproduction passes.
