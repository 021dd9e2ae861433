# Measuring, flagging or deleting a layer takes memory for every name of a directory, and a job can add hard links without limit.

The model that [bounded the memory of scans](job-long-paths-exhaust-memory.md) found this by reading. `fd.Walker` lists a whole directory before it visits an entry. A scan rejects a layer with too many names, but a deletion cannot. Ten million names of 255 bytes would take about 3 GB. `--max-bytes` bounds it.

**Open.** Reading in batches was not built: the walk would still hold a batch for each level, and a job chooses the depth too. A limit on the blocks of a layer's directories would bound both.

`TestWalkDoesNotHoldAllNamesOfADirectory` shows it, and is marked as expected to fail.
