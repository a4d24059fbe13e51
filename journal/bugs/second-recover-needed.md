# A recovery had to be ordered twice

**Found by** the fault `cold-start-from-one-log`, once, on a very busy machine.

**How it showed.** The recovery's leader lost the lead before the others could vote. All then waited for another `roost meta recover`.

**Cause.** There were two. The command ended as soon as the leader served, and its order ended with it. And once another node's log had drawn level, that node could be the candidate, though only the first knew of the order.
Which of them the fault met is not known. The test needs both fixes.

**Fix.** The command lasts until three nodes can vote, or the leader has served for five minutes. The node that has the order stands itself. The ballot still compares every log with its own.

**Rejected.** Handing the recovery to the other node would ask anew who is absent, and so could give up a node that the operator had not.

**Test.** `SlowRecoveryTest.aRecoveryOutlastsALeaderThatFallsBeforeTheOthersCanVote`.

**Cost.** The command returns a little later. If the leader's process dies meanwhile, the order dies with it, and the command must be run again.
