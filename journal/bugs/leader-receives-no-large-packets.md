# A leader that received no large packets stayed in office

**Found by** an independent model tester (`core13`).

**How it showed.** The leader's link lost packets of over 1,400 bytes, inbound or both ways. Each `put` of a tree exited 6, and `status` exited 0.

**Cause.** [`Headway`](leader-loses-large-packets.md) needs a logged entry that is stuck. A large request never arrived, and the followers' answers are small.

**Fix.** Every 5 s, `Hearing` asks each follower for 9,000 bytes. The leader steps down if, twice in a row, none answers and at least two send no byte for 10 s.
One answer clears it, so no sick follower deposes it, and clients have no say. Any byte restarts the 10 s, so a slow link is no fault.

**Options that lost.** Padding the heartbeats' answers would have stalled replication to a follower that can't send large packets. Sharing the appends' connections could have made a heartbeat wait for a handshake on a full link.

**Tests.** `SickMemberTest.soIsOneThatReceivesNothingLargeAndHasNothingToLog`, `HearingTest`.

**Cost.** One more method between metadata nodes; a node that lacks it refuses, which counts as an answer. The leader keeps four more connections and receives 7 KB/s.
A request that is already stalled waits out its 30 s. A fault that spares the links between the metadata nodes goes unnoticed.

**Later.** Another tester (`core16`) put the leader and one follower behind the same bad uplink. That follower's answer clears the leader, which was still in office after 93 s.
Stepping down when three of four stall would mend it, but three sick followers would then depose a sound leader. The nodes now compare what they hear: see [one view of health](../one-view-of-health.md), and the fault `uplink-mtu`.
