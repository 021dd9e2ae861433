# A rescue just after a takeover omits writes that the mount then still accepts

Two model testers ran `mount --force` on one host and `rescue` on the other, while a job wrote. In 17 of 20 rounds the rescue lacked the last writes,
which `discard` then deleted.

**Cause.** The rescue learned of the takeover itself, which only signals the enforcer, and captured at once.

**Fix.** It makes the mount read-only first, and fails if the mount stays writable. A mount that cannot be attached is still rescued.

**Cost.** A rescue waits for the switch.

**Test.** `TestRescueWaitsUntilTheMountIsReadOnly`. Both reproductions pass.
