# With an unusable certificate file no new worker starts, and every job's reads hang

A model tester truncated `host.pem`, which the running worker ignores, and then upgraded or killed that worker.

**Cause.** The last usable version was only in the worker's memory.

**Fix.** A worker keeps a copy in the runtime directory, with mode 0600, and the next one starts from it. The copy is deleted when the daemon stops or
starts. The supervisor could have passed on its own, but that one may be years old.

**Elsewhere.** [The store's credentials](bad-credentials-file-stops-worker.md) had the same bug.

**Cost.** A second copy of the key on the host.

**Test.** `TestUnusableCertificateReplacesNoValidOne`. The tester's reproduction passes.
