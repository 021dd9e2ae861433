# A checkpoint made a passing AddressSanitizer test exit with 1.

A model tester found this under `--autosave 100ms`: about one checkpoint in 100 failed a test with "LeakSanitizer has encountered a fatal error".

At exit LeakSanitizer attaches to the threads of its own process. A thread has one tracer, and during a pause that was the daemon.

Pauses now [freeze the volume](pause-truncates-dd-output.md) and trace nothing; that entry has the options and the cost. Using the cgroup freezer for processes that map libasan was rejected, since it would miss a static link and shortens reads too.

`TestPauseTracesNoWriter` shows it. The tester's reproduction passes.
