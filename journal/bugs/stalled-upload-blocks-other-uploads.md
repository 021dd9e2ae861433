# A stopped client blocked every upload on its host

**Found** by a model tester. A client got SIGSTOP after the header of a 120 MiB file. 75 s later another token's upload of 10 MiB was `no_space`, with 255 MiB free.

**Cause.** A host reserves a member's declared size against the space of all uploads, and nothing timed the wait for the next message.

**Fix.** The gateway breaks the host's stream once the caller has sent nothing for its idle timeout, at most 10 minutes. A revocation ends it at once.
The reservation stays as it is: a caller that means harm could hold the same space with real bytes.

**Cost.** A source that is silent for over 10 minutes cannot be uploaded, whatever `--timeout` says.

**Test.** `TestStalledUploadIsEndedOnItsHost`.
