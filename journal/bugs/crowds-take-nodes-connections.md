# Crowds could take the connections that nodes and the admin need

A tester, a model, saw 10,000 of a worker's 12,000 connections taken by 5,500 streams. At that limit a node accepted nobody. Another saw thousands of new clients displace each other before their handshakes ended.

**Cause.** Only clients had places, so other nodes' streams could take all the rest. One lobby held all who had shown no credential, and its oldest went, even if its key exchange had been paid for.
And after a revocation, each of a worker's readers asked the leader the same question.

**Fix.** A node always accepts. Other nodes have places too, and one that finds none is still served if it comes for a heartbeat, Raft, a witness's record or the scheduler's session.
A caller's greeting says whether it is a node or an admin, and each has a lobby of its own, whose key exchanges go first. A key exchange has a desk, which it loses only by 5 s of silence. One whose caller has hung up in line is not computed. Readers wait for the first to ask about a right.
[Why so](../limits-of-servers-and-writers.md).

**Tests.** `PlacesTest.busyNodesKeepOutNeitherHeartbeatsNorTheAdmin`, `ReceptionTest`, `TurnstileTest.nodesAndAdminsGoBeforeLaterClients` and `ReadGuardTest.oneQuestionServesAllReadersWhoseTicketsHaveExpired`.

**Cost.** The greeting shows that rank in the clear. Older callers pass for clients.
