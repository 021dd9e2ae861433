# The repetition of a `mount --force` gave a final `no_space`, although its first try had fenced the holder

**Found** by a model tester on 0.3.0, who dropped the first reply and then filled the host's disk.

**Cause.** [The earlier fix](failed-force-mount-gives-final-error.md) looked only at the lease that the failing try had taken. A repetition can fail before it has one, or get one that fences nobody any more.

**Fix.** Every failure of a repeated `mount --force` says that an earlier try may have fenced the holder. It is `outcome_unknown` unless no repetition could change it.

**Rejected.** Asking the catalog whether the first try had fenced would add a call that can fail too. Converting the errors of every repeated call in the interceptor would also convert those that follow a certain lookup.

**Cost.** A repetition is `outcome_unknown` on a full disk even if its first try fenced nobody.

**Test.** `TestFailedRepetitionOfATakeoverReportsTheFencing` failed before the fix. The tester's script had to let the replies before `Acquire` pass. It then showed the bug, and passes now.

## A first try on a full disk

The same tester saw a first `mount --force` fence the holder on a disk that was already full, because its trial record was empty and needed no block.
That ended when the request's record began to precede the lease: the script got `no_space` four times, and the holder kept its lease. `TestTakeoverThatCannotWriteItsRecordFencesNoMount` now covers that order.
