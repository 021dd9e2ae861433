# Frequent checkpoints restarted a large copy-up again and again.

A model tester found this under `--autosave 100ms`, with one thread that logs and one that opens a snapshot's file of 400 MiB for writing. The open took 21 s and copied 25 GB.

A pause interrupted every running thread of a writing process with ptrace. overlayfs abandons a copy-up when a signal is pending, and the restarted `open` begins at offset 0.

Pauses now [freeze the volume](pause-truncates-dd-output.md), at which a copy-up waits and then continues; that entry has the options and the cost.

`TestPauseTracesNoWriter` shows the cause. The tester's reproduction passes.
