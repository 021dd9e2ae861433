# The tests of inode locks depended on the pause's timeout of 10 s, which a slow guest can reach.

A model found this by reading. A hold that expired in the middle of a test would have failed it. And `TestInodeLocksEndWithTheirWorker` had no bound on its wait.

These tests now set the timeout to 300 s, ten times their longest wait. They assert that each hold ends within 30 s, by the event that they test.
