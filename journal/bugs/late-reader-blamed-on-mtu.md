# A node that read late was blamed on the MTU

**Found by** reading `Trial`, after [sound workers had counted as cut off](../six-hundred-workers.md). Whether this caused those verdicts is not known, and no large run was repeated.

**Cause.** Eight greetings without an echo gave the verdict, after only 2 s. But a greeting comes from a new thread and an echo from a woken one, and [a busy JVM can starve one kind](../busy-is-not-hung.md).

**Fix.** Before that verdict, the trial ends its half of one more connection, and waits up to 6 s for the node to close the other. That takes a read but no large packet, and released nodes do it too.

**Test.** `TrialTest.aNodeThatGreetsAtOnceButIsSlowToReadIsSound`.

**Cost.** A wrong MTU is found 0.25 s and two round trips later.

**Left.** A node that is later still is misjudged (`soIsOneThatIsSlowerStill`). Without a bound, a relay that passes no close on would hide a broken path.
A broken proxy still costs 30 s. Until it ends, the caller sees exactly what a node that is slow to greet shows it, so a quicker verdict would cut off more sound workers.
