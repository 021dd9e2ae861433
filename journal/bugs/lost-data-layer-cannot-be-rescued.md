# For a layer that lost data, `checkpoint` advises `rescue`, and `rescue` advises `checkpoint`

A model tester let a thin disk fill for one write. Only `discard` then worked.

**Cause.** `rescue` accepted only fenced mounts, and such a layer keeps its lease.

**Fix.** It also accepts a layer whose disk has failed, and warns that some contents may be wrong. The other state in which a checkpoint can be
impossible is an unfinished restore, which it accepts too.

**Cost.** None.

**Test.** `TestLayerThatLostDataIsRescued`. The tester's reproduction, on a disk that really fails, passes.
