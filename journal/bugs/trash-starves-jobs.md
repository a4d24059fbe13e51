# A job failed for space that the trash held

**Found by** an independent model tester (`operator/trash-starves-shuffle`). The change of leader was found by the project's own review.

**How it showed.** A shuffle of 160 MB failed three times on a cluster that `df` called nearly empty. A write that waited for the trash's space failed if the leader changed.

**Causes.** The trash gave way by the workers' free space alone, and a shuffle stops at a sixteenth of a small disk, before that counts as low. The scheduler knew nothing of the trash, so it failed a job even while
space was on its way. That space was on its way was known only to the leader that had purged.

**Fix.** A job that is about to fail, or has been stuck for 30 s, asks the trash. No job fails until the trash has nothing to give, nor for a refusal from before it last gave. The log says while space is awaited, and a new leader starts that wait again.

**Rejected.** A higher threshold for "low". It would purge for any job that runs on such disks, and would miss a task whose files are gone as soon as it fails.

**Tests.** `StuckJobTrashTest.aStuckJobAsksTheTrashAndFailsOnlyOnceThatHasNothingToGive` and the two after it; `TrashKeeperTest.spaceIsShortWhereAShuffleFindsNoRoom` and `aNewLeaderWaitsForTheSpaceThatTheLastOneTook`.

**Cost.** A job that can never fit empties the trash before it fails, in rounds of three minutes at the default `--delete-delay`. One more key in the metadata.
