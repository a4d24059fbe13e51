# All reads fled to a new leader

In [the run on 600 workers](../limits-on-600-workers.md), a new leader came after 3 s. Its cores were then full for a minute, while the followers idled. Listings waited up to 20 s, and 138 reads failed with "too many requests".

Followers refuse reads during an election, so every client left its follower for 5 s. The backlog then went to the leader, with a handshake for each call, just as 600 workers were attaching. A read that the leader turned away only ever asked the leader again.

A client now goes back to a follower that refused, as soon as the leader fails, is slow or turns a read away. That read goes there too.

`MetaClientTest.readsReturnToAFollowerThatRefusedInAnElectionIfTheNewLeaderIsSwamped` failed before. While both a follower and the leader lag, a read costs one more refusal.
