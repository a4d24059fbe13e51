# The new count of copies stalled two repairs and a drain

**Found by** an independent model tester (`gate`), who was given [the change](../one-count-of-copies.md) to break. `82908b40` has none of the three. No file was lost.

| How it showed | Cause | Fix | Test in `GivingUpCopiesTest` |
|---|---|---|---|
| A stand-in died during a refill, and a quarter of the frames stayed at two copies, beside idle workers | Parts that lack only a rack now want stand-ins too. None could be had, and a group's parts got theirs all or none | Those parts no longer hold up the ones that lack a copy | `aDeadStandInIsReplacedThough...` |
| A rack came back with disks that were 60% full, and never became a holder again | It now keeps its old copies, as the only second rack. Repair wanted room for the whole group beside them | `SecondRacks` counts what a worker has kept, as the choice of a joiner did already | `aRackThatReturnsNeedsNoRoom...` |
| A sound holder was drained, then one that was cut off, and neither drain ended | The first stood by until three dependable holders existed. The second could not move while the group had a standby | A draining holder that is not dependable moves in spite of standbys. Drains prefer a dependable target | `aHolderThatIsCutOffIsDrained...` |

The gate itself is unchanged: each fix only lets a copy be made that was not made before.

**Left.** The drain of a sound worker still waits while another holder of its data is cut off and is not drained too. `status` says what it waits for.

**Cost.** None measured.
