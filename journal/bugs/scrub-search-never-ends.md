# A search of the scrub that outlasted a pass never ended

`TestStagedCheckpointsSurviveAControlOutageAndARestoredBackup` failed once under the race detector: for 90 s, `cluster status` said that the scrub was searching. No checkpoint was lost or marked.

**Cause**, from the logs and by reading. The restored catalog had rows of collected packs, in two deleted workspaces that the collector kept because their trees were unreadable. So each pass, about every 5 s, found the same damage.
Each such result queued the search again, and a search leaves the queue only if that has not happened meanwhile. The log has no failed search, so I infer that one took longer than the time between two pages of a pass.

**Fix.** A pass that finds unchanged damage leaves a queued search alone. Damage that begins or ends still queues it again, and the first pass after its end repeats it.

**Cost.** More damage in a pack that is already damaged can be found one pass later.

**Not examined.** Why the collector kept those two workspaces until the test's last deletion and backup.

**Test.** `TestSearchEndsAlthoughAnotherPassFindsTheSameDamage`.
