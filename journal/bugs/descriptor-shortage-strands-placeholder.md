# If the worker had no free descriptor during a rejected `unmount`, the path gave `ENOTCONN` for good.

A model tester lowered the worker's limit for one second. The fault was in an unreleased fix.

**Cause.** Any failure to open the placeholder was taken for its removal by somebody else. The daemon forgot it, and every later attach found a dead mount in its way.

**Fix.** Only a missing path or another mount at the path counts as that. After any other error the attach is repeated. The failed removal of a placeholder is repeated too.

Test: `TestOverlayReturnsAfterADescriptorShortageInAnUnmount`.
