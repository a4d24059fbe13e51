# A leader with a hung disk stayed in office while it fed a straggler

**Found by** an independent model tester (`core12`).

**How it showed.** One follower was 45 MB behind on a slow link when the leader's disk hung. Three nodes were ready, but no write succeeded for 100 s. The same happened while an emptied node got a snapshot.

**Cause.** `Headway` took any transfer for progress, even when a quorum held the waiting entries and only the leader's own write was missing.
With the log, a gap between two batches used to end the term by luck. The fix of [slow recoveries](slow-recovery-exits-5.md) closed that gap.

**Fix.** Transfers, advances and installed snapshots count only while too few followers for a quorum hold the awaited entries. After a lull the awaited entry is the next one, so a large one keeps its time.

**Failed attempt.** The first test stalled the log's writer in mid-term, which did nothing: Ratis's hook runs only as the writer starts. The test now holds up the state's write.

**Tests.** `StalledLogTest.aLeaderWhoseDiskStallsDoesNotStayToFeedAStraggler`, `HeadwayTest`.

**Cost.** A leader whose own sync takes over 10 s now steps down during a refill, as it does at other times, and the refill starts again.
