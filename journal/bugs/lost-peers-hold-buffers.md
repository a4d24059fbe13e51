# One machine's power loss hung other machines' writes for five minutes

Found by an independent model tester (`core6`).

**How it showed.** A worker dropped off the network under 64 streams. A small `put` through a healthy worker then hung, with no error.

**Cause.** A hop takes one of 32 shared buffers and then waits for its payload. Sessions that were cut in mid-payload held them all until their time-out, and those that
waited showed life, so no writer went elsewhere. Reads had the same fault: 48 readers that stop, as in `cat | less`, held up all others for 30 s.

**Fix.** Whoever has waited a second for a buffer gets a spare of one frame, and while that lasts nobody waits. A pool has 512 spares.
Shorter time-outs were rejected, since full links look the same for seconds, and each queued dead session would take its own turn.

**Test.** `LostPeersTest`, for writes and reads. **Cost.** Up to 32 MiB of heap for each pool, while its buffers are stuck.

**Over 544 lost sessions** still held a pool for five minutes. That time-out is a later member's, whose sender is a worker and so can be pinged. While the pool is stuck, a session in mid-payload now ends once its sender has
shown no life for 15 s, whether it has a buffer or waits for one. Test: `LostPeersTest.theSessionsOfALostMemberHoldUpNoOtherWriteForLong`.

**Lost clients** can't be pinged, so each 544 of them held a pool for 30 s. Spares have since left the heap and lost their limit: see [one view of health](../one-view-of-health.md), `BufferPoolTest` and the fault `clients-vanish`.
