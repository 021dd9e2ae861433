# A follower that was killed while git rewrote `packed-refs` failed in every later poll

Found by a model tester. git creates `packed-refs.new` exclusively, and the follower removed only `*.lock`. It now also removes
that file, `gc.pid`, and the locks below `objects`, which a killed `git gc` leaves.

Test: `TestFollowerRemovesTheDraftOfPackedRefs`. The tester's reproduction passes.
