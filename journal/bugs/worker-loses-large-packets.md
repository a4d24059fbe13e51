# A worker that lost large packets held writes for five minutes

**Found by** an independent model tester (`core13`), who dropped one worker's packets of over 1,400 bytes, as a wrong MTU does.

**How it showed.** A `put` of 19 MB took 333 s, and a small job was still running after 390 s.

**Cause.** A later member of a pipeline waits five minutes for bytes, since the one before may be throttled. Its signs of life are small and got through, so the sender waited too.

**Fix.** A sign of life says how long the member has been waiting for its connection's next byte, and how many it has had. The sender knows how many it has sent.
`Delivery` blames the link once the member has waited 30 s for bytes that are on their way. In the tester's script the `put` then took 45 s, and the job 167 s.

**Rejected.** A shorter wait at the receiver, which can't tell a stuck link from a throttled sender. A time without an ack at the sender, which can't tell it from a slow disk or a full uplink.

**Tests.** `PipelineTest.aMemberThatGetsNoBytesIsNamedButNotOneThatGetsFewOrIsSentNone` and `DeliveryTest`. `full-uplinks` and `long-queues` passed, and no link was blamed in them.

**Cost.** `WriteAck` has two more fields. A member of an earlier version leaves them out, and is waited for as before.
Since [one view of health](../one-view-of-health.md), the leader marks such a worker within seconds. The fault `worker-mtu` shows it.
