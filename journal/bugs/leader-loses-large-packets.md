# A leader that could send only heartbeats stayed in office

**Found by** an independent model tester (`consensus`).

**How it showed.** The leader's switch port lost packets of over 1,400 bytes. After one large entry every write failed, and `status` exited 0.

**Cause.** Empty appends counted as a quorum. The leader watched those and its own disk, never whether anything was committed.

**Fix.** `Headway` watches the applied index, which covers the disk, the links and the state machine at once. A leader that has logged entries and applies none for 10 s steps down, and doesn't stand for 5 s.
A plain time limit would have deposed every leader that has a large entry or a snapshot to send over slow links. So a transfer gets time by its size, until one has failed, and a member's patience doubles each time that it steps down without having got on.

**Tests.** `SickMemberTest.aLeaderThatCanSendOnlyHeartbeatsIsReplaced`, `HeadwayTest`.

**Cost.** An entry that takes over 10 s to apply now causes an election.
