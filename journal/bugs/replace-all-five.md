# Replacing all five metadata nodes stranded the workers

**Found by** an independent model tester (`operator`).

**How it showed.** The nodes moved one at a time, by the manual. After the fifth, every worker was silent for good.

**Cause.** A client's list of addresses was fixed at its start. It followed a hint to the leader, and kept nothing.

**Fix.** Every client asks a member for the moves each 5 s (`MemberList`), also while idle: one that asked only after a failure could find nobody left.
A worker hands the present list to its link to the scheduler, to new runners, and to itself when it starts again without a disk.

**Test.** `MetaClientTest.anIdleClientOutlivesEveryAddressThatItWasGiven`. `TaskAgentTest.aWorkerOutlivesEveryAddressThatItWasGiven` has the worker's link.

**Cost.** A small call from each client every 5 s, and an idle client keeps one connection.
