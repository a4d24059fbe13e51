# A client with 1,500 threads failed its saves at a failover

**Found by** an independent model tester (`core6`).

**How it showed.** 429 puts failed with "closed by the peer".

**Cause.** Each thread opened a connection to the new leader at once. A node keeps 1,024 that have shown no credential, and closes the oldest for a newcomer. Each one that was displaced tried again, and displaced another.

**Fix.** One `Rpc` has at most 128 handshakes with a node under way. The others wait their turn, and give up on a silent node as a connection would.

**Rejected.** A least stay in the lobby: a few hundred strangers a second could then keep real callers out.

**Test.** `LobbyTest`. **Cost.** Past 128 at once, a call to a dead node can take twice its time-out. Over 1,024 handshakes from separate processes can still displace each other, and are tried again.
