# A busy node served no new connection

**Found by** the developers [on 600 workers](../busy-is-not-hung.md), where sound workers counted as cut off and writes failed on handshakes. That this was the cause there is inferred.

**How it showed.** A node with two carriers had 200 callers, whose calls cost it 20 ms each. It served those, and greeted nobody else for as long as the load lasted. Newcomers were told to check their firewalls.

**Cause.** In JDK 25 a carrier of virtual threads stays with one queue while that has work. Threads that a socket wakes share one queue, and a new connection's thread is in another.

**Fix.** While a new connection's thread has yet to begin, each virtual thread that has read from a socket yields. That empties the sockets' queue, so the carriers look at the others. Those that have yielded count as waiting too.

One run of 45 s each, on four cores that other work shared:

| Variant | Trials that found the node sound | Failed calls of the 200 callers |
|---|---|---|
| Before | 0 of 2 | 74 |
| A virtual thread accepts | 0 of 2 | 158 |
| Yield while a probing thread is late | 2 of 3 | 2 |
| The same, and for 30 s afterwards | 5 of 6 | 0 |
| **Yield while a new or yielded thread waits** | 6 of 6, in 3 to 17 s | 0 |

Each served 7,250 to 7,500 calls in 75 s.

**Test.** `StarvationTest`.

**Left.** Carriers pick the next queue at random, so a newcomer can wait several rounds. Timers can still starve.

**Cost.** A read of one counter for each read from a socket, and a yield while threads wait. No benchmark was run.

## A quicker verdict on a broken proxy

A path that takes connections and returns nothing costs a call about 30 s. I made a trial give up after two connections without a greeting, in place of eight.
That judged such a path in 7 s, not 28. But it also cut off the sound node above in 2 trials of 8, even with the fix, so it was taken out. `TrialTest.aBrokenProxyCostsLittleMoreThanASilence` stays a known bug.
A ping's answer could say whether the node has connections waiting. That needs a second layout of pings beside the released one, and was not built.
