# A failover just after a lossy recovery left jobs retrying for ever

**Found by** an independent model tester (`operator10`).

**How it showed.** Twelve jobs had ended in the lost changes, and their attachments were freed. The leader was killed once it had failed the first. Most of the others stayed running.

**Cause.** The leader fails one such job a tick, and only its memory said which: its own skip of indexes hides the loss from later leaders. See [the first fix](recovered-work-without-bytes.md).

**Fix.** `IdFloor` carries the last job from before the loss, so the entry that hides the loss also records it. Every leader fails the running jobs up to there.

**Test.** `IdsTest.theNextLeaderKnowsWhichJobsRanThroughALoss`, and the tester's script.

**Cost.** A new field in the log and in the cluster's record. No command's result depends on it, so a node of an earlier release can ignore it.
