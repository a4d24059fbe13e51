# A reader's snapshot filled the owner's quota

**Found by** the project's own review.

**How it showed.** Removed files counted for their owner and her folder for as long as any reader kept a snapshot of them.

**Cause.** Totals count by owner alone.

**Fix.** When a removal expires, and whenever a snapshot is deleted, it gets a *payer* if only readers keep it: the one with the oldest snapshot. Counting it for nobody would have let two analysts store without limit.

**Test.** `AtticBillsTest`. A case of `SnapshotsTest` now expects the bytes in the reader's account.

**Cost and limits.** This holds from format 6. A removal has one payer, so its owner pays for all that is left of it while her own, a host's or an admin's snapshot shows any. The choice looks at 100 links at most.
