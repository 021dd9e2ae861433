# The fault suite reported the workspace of a failed fork, which had existed for a moment

`TestWrongStoresAndClonedHosts` failed once under the race detector, beside 14 busy loops: no order explained a `log` that showed a workspace whose fork gave `failed_precondition`.

**Cause.** The checker's. The fork's host had the wrong store, and learned that after it had created the workspace. It deleted the workspace again, [as documented](../../docs/design/mounts.md), and another host read the log in between.
The checker allowed that for `no_space` and for unknown outcomes, but took this code for a call that never had an effect.

**Fix.** A fork that fails for a wrong store counts as a creation and a deletion, both within the call. A workspace that is seen after the reply is still a violation.
So is the deletion of one that another mount holds or has saved to, which a second reviewer, a model, found missing from the first version.

**Test.** `TestWorkspaceOfAForkOnAWrongStoreExistsOnlyDuringTheCall`.
