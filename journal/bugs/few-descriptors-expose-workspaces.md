# With at most two spare descriptors, `run` started its job without protection, and the job wrote into other workspaces.

A model tester found it with `prlimit --nofile`. At 15 and 16 `run` exited with 0, and its job wrote into a workspace that was mounted later. At 14 the command ran unsupervised, and `run` exited with 125.

**Cause.** The helper passes three descriptors to `run`, which ignored `MSG_CTRUNC`. With some missing it closed that of the namespace, by which the daemon finds the job. The helper did not wait for a reply.

**Fix.** A dropped descriptor is an error that names `ulimit -n`. The helper executes the command only after `run` has confirmed that it has all three.

**Cost.** One more exchange over a socket for a job with a namespace.

Test: `job.TestHelperIsStoppedIfADescriptorIsDropped`. The tester's reproduction passes.
