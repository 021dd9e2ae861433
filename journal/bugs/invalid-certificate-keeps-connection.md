# An expired certificate, or one of a retired CA, keeps working on open connections

A model tester retired a host's CA. Fifteen seconds later that host saved a checkpoint and deleted another workspace.

**Cause.** Only the handshake checked the certificate, and renewals keep a connection open for good.

**Fix.** Each connection repeats the handshake's verification every second, and closes when that fails. It does so at both ends, for the control API,
staging, replication and the peer cache. A check for each request was the first idea, but replication has one endless request, and a client would
have sent its data before it checked. Verified chains are cached until the files change, so a repetition costs one hash.

**Elsewhere.** The staging service never asked whether its caller was a removed host. It does now.

**Cost.** A connection that was opened with a replaced certificate is closed once, when that one expires or its CA is retired. Between servers that can
cause one election.

**Tests.** `TestOpenConnectionEndsWithTheCertificateOfEitherEnd`, `TestConnectionClosesWhenThePeersAuthorityIsRetired`, `TestRemovedHostCannotUseStaging`.
The tester's reproduction passes.
