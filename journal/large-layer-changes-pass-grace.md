# Without the BPF deadline, `chmod`, `utimes` and `truncate(2)` succeed in a large layer until the switch has flagged their file.

The manual listed it as a limit, and a model developer checked it against the promises. It breaks the one that writes continue only within the grace window, for a layer that is
[too large for the window](../docs/layers.md#when-the-switch-begins): over a million files with the default. In a fenced mount it lasts for the walk of any layer with over 1,000 files.

**Cause.** While a file is open for writing, the kernel rejects a read-only remount with `EBUSY`. The switch then rejects opens through fanotify, and flags one file after another. Those three calls need no open.

**What was built.** The switch begins earlier for a larger layer, by up to half of the window, and [the BPF deadline](bpf-deadline.md) stops these calls at any size. Neither closes the gap on a kernel without BTF.

**No further attempt was built.** By reasoning: fanotify has no permission event for a change of mode or times, a freeze would hold the flags too, and a switch that waits for the walk stops no change sooner.
The changes stay local, and are saved only under a valid lease.

**Test.** `layer.TestLargeLayerTakesNoChmodAfterTheSwitch` is expected to fail. It holds the flagging of one file, in place of a million others.
