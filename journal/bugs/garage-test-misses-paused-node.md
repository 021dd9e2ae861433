# A test's uploads could all miss the paused Garage node

`TestKeyThatAPausedGarageNodeReceivedIsNotAcknowledged` failed in CI's race pass, at its check that some pack had got a new key. The product was not at fault.

The test paused one of three nodes and began 12 uploads. A request goes to the endpoint with the fewest in flight, so it took for granted that some would reach that node.
On a busy machine the goroutines start so far apart that each PUT ends before the next begins. Each then picks a node at random.
The old test failed in 2 of about 120 runs on a loaded machine. In the one that had a trace, no connection to the paused node was requested.

The first idea, to repeat the uploads until one has a new key, would have left the test to chance.
It now pauses all three nodes, sends the PUTs one after the other, and resumes two. No PUT can end before the last is sent, so each node has four.
That was the count of new keys in 48 runs of 48. The assertions are the same, and the test fails if `Put` does not report `ErrWriteInDoubt`.
