# A node that reads late is blamed on the MTU

**Found by** reading `Trial`, after [sound workers had counted as cut off](../six-hundred-workers.md). Whether this caused those verdicts is not known, and no large run was repeated.

**Cause.** Eight greetings without an echo give the verdict, after only 2 s. But a greeting comes from a new thread and an echo from a woken one, and [a busy JVM can starve one kind](../busy-is-not-hung.md).

**The attempt, which was taken out.** Before that verdict, the trial ended its half of one more connection, and waited up to 6 s for the node to close the other. That takes a read but no large packet, and released nodes do it too.
It cleared a mock node that read 4 s late. But a verdict could then take most of the 10 s for which `worker-mtu` lets a write stall, and that fault failed in its one run. The machine was overloaded, so this does not show that the change was the cause.

**Test.** `TrialTest.aNodeThatGreetsAtOnceButIsSlowToReadIsSound`, a known bug.

A broken proxy still costs 30 s. Until it ends, the caller sees exactly what a node that is slow to greet shows it, so a quicker verdict would cut off more sound workers.
