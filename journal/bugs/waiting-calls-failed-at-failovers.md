# Calls that waited in line failed at short failovers

**Found by** an independent tester (a model).

**How it showed.** One client sent 40,000 moves at once, and the leader was restarted three times. About 35,000 failed with "The metadata service is unavailable".

**Cause.** A call's 30 seconds ran from its start, also while it stood in the client's line behind calls that were being served.

**Fix.** They start again whenever other calls of the client were served during a try that failed. That happens 100 times at most, so a call that fails by itself still ends.
Giving back only the time in line was rejected, since short outages would still add up. A refusal such as "not found" now counts as service too, and wakes the calls that pause after an election.

**Tests.** `MetaClientTest.aCallThatWaitsWhileOthersAreServedKeepsItsPatience` and wire's `PatienceTest`.

**Cost.** A call that fails by itself, among others that succeed, may try 100 more times.
