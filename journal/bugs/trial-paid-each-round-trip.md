# A leader whose replies were lost held calls for 19 s

**Found by** the fault `replies-lost`, which allows 10 s. It had struck right after `pause-leader`. On saturated cores it showed again, with 17 s.

**Cause.** A client takes the detour once eight connections have failed. Each try waited for the worst recent round trip of a ping, one after the other, so the verdict took 5 s and nine round trips.
That figure reaches 2 s on starved cores, and by reading also when a paused node answers its old pings.

**Fix.** Tries that not even the node's kernel has answered begin a quarter of a second apart, and wait for the round trip once, together. The verdict takes 3.3 s and two round trips. A node that takes connections is given as long as before.

**Test.** `TrialTest.triesThatNobodyAnswersWaitForALateNetworkTogether`.

**Cost.** A path that passes pings, and for 2 s no byte and none of eight connections, is avoided until the next knock. That took 4 s.
