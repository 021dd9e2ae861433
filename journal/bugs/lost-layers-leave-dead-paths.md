# After the runbook for a lost layer directory, the former paths gave `ENOTCONN` for good, and `mount` gave `internal`.

A model tester followed the runbook without a reboot.

**Cause.** Recovery looked only for the placeholders of mounts that had a record or a layer.

**Fix.** A placeholder or dead overlay with an unknown id is unmounted: at the start if it is in the daemon's mount directory, and elsewhere when a mount asks for its path.
Removing all of them at the start would take those of another daemon on the machine, since a placeholder does not name its daemon.

Test: `TestPathsCanBeMountedAgainAfterTheLayersAreLost`. The tester's reproduction passes.
