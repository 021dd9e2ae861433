# The emulated guests timed out while the other tests ran beside them

In two full runs on a shared machine, the guests with one processor could not start a cluster within its two minutes. In the first, at a load of 270, most other guests passed their ten minutes too.

**Cause.** A session for each guest gives it the share of one daemon, and the other packages run well over a hundred daemons. The guests had also grown from 13 to 23.

**Fix.** `make test` runs `test/kernels` by itself, after the other packages. No timeout has changed.

**Cost.** The guests' time now adds to that of a full run.
