# A move reported success for another mount, or moved twice

**Found** by a model tester. A move by mount id with a used request id returned the other workspace's mount. The repetition of a move that had found its mount on the named host moved a later mount back.

**Cause.** The catalog compares a route's workspace, which a call by mount id does not name. A move with nothing to do recorded no route.

**Fix.** The gateway compares the route's mount id, and binds the request id in both cases. The repetition of such a move describes its first mount, or is `not_found` once that is gone.

**Cost.** A move with nothing to do needs one command and one more status call.

**Test.** `TestMoveIsBoundToItsFirstMount`.
