# The command line of 0.3.0 cannot advance on a daemon of 0.2.0 if the caller has global git settings that convert files

**Found** by a model tester, with Git LFS's `filter.lfs.smudge`. `advance` and `fork --advance` give `unsupported`, and work without that setting.

**Cause.** The client now sends such settings, so that the daemon can reject an advance that would differ from `git checkout`. The old daemon rejects the unknown field.

**Kept.** Sending the request again without the settings would bring back those wrong files. The error says that the daemon is older than the client, that it needs an upgrade, and names `gitSettings`. Nothing changes in the mount.
The changelog's upgrade steps now say so.

**Test.** `TestOldDaemonIgnoresNoField` checks the class of the error and the name of the field. A model also ran both commands against 0.2.0.
