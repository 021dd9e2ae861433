# The fleet benchmark reported a failed renewal when it stopped one of its own hosts

`TestFleetReplacesDepartedHosts` failed in a full run with "1 renew operations failed", and the message ended in `context canceled`.

**Cause.** `--churn` stops a simulated host, which cancels its running renewal.

**Fix.** A canceled renewal is not reported. One that times out still is.

**Test.** `TestRenewalIsReportedAfterATimeoutButNotAfterAStop`.
