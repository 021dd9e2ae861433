# A node replaces its valid certificate with an expired one

A model tester copied an old `host.pem` over the current one. After the servers' next restart the host could not connect.

**Cause.** A start accepts an expired certificate, so that the host serves its mounts. A reload used the same rule.

**Fix.** A reload rejects an expired certificate while the current one is valid. It costs nothing.

**Test.** `TestUnusableCertificateReplacesNoValidOne`. The tester's reproduction passes.
