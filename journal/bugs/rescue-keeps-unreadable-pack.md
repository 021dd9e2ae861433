# A rescue referred to a block that Garage had lost, although the layer had the bytes

A model tester removed one block of a base file to which a job had appended. The rescue succeeded and failed `verify`.

**Cause.** Garage cuts such a GET short, so the rescue's check was incomplete, and only a proven loss made it store the files again.

**Fix, cost and test.** Those of [the rescue that checked only its head](rescue-checks-head-only.md): the check no longer decides what is stored. No test of its own uses Garage.
