# A replaced worker failed every download through a gateway

**Found** by a model tester. `export -` ended with exit status 3 after 5.7 of 52 MB when the host's worker was killed or upgraded.

**Cause.** The gateway cannot repeat a stream that has passed data, and reported the broken connection with a code. Clients take that for a final reply, and resume only after a transport error.

**Fix.** That error has no `Tine-Error-Code`, so all three clients resume. Aborting the response would do the same, but a gRPC caller would get `INTERNAL` and no message.
An upload still ends as `outcome_unknown`, and its caller repeats it.

**Cost.** None.

**Test.** `TestStreamThroughAGatewayOutlastsAWorker`.
