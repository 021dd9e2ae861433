# With an unusable `store_credentials_file` no new worker started, and every job's reads hung

A model tester saved the file again with a byte order mark, which the running worker outlasts, and then ran `host upgrade`. Neither the new worker nor the rollback started. 0.2.0 has the bug too.
[The same fix for certificates](unusable-certificate-stops-worker.md) had left this out, on the wrong view that nothing promises it.

**Cause.** The last usable credentials were only in the worker's memory, and each worker checked the file as strictly as the first.

**Fix.** A worker keeps a copy in the runtime directory, with mode 0600, and the next one uses it while the configuration is unusable. While the copy exists, a removed file does not switch the host to the machine's role either.
The copy is deleted when the daemon starts or stops, so a start with a bad file still fails and names it. Starting with no credentials was rejected: an upgrade would turn a working host into one that cannot save.

**The same mistake.** Each worker looked up `operator_group` again. If that fails now, the worker logs it and admits only root. This has no test, because it would have to delete a group of the machine.

**Not covered.** A worker of 0.2.0 leaves no copy, so the upgrade from it needs a usable file.

**Test.** `TestNewWorkerOutlastsAnUnusableCredentialsFile`.
