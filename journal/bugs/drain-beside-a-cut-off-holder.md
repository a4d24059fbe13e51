# A drain waited for a holder that was cut off, and kept a missing block to itself

**Found by** the project's own review; both were known issues.

| How it showed | Cause | Fix | Test in `GivingUpCopiesTest` |
|---|---|---|---|
| A sound worker's drain never ended while another holder of its data was cut off | That holder's copy [doesn't count](../one-count-of-copies.md), and repair doesn't replace it either | Where a draining worker still has copies of a group that it no longer holds, the holder that is cut off is moved to a dependable worker | `aDrainEndsThoughAnotherHolderStaysCutOff`, `soDoesOneThatHasOnlyOldCopies...` |
| A block was missing though a draining former holder had it | It comes back as a stand-in, and the log took none that is draining | From format 8, a step may say that its stand-ins have their copies already | `soIsOneThatIsDraining...` |

The gate for giving up copies is unchanged. Counting the copy that is cut off would have ended the drain with two that can be reached.

**Cost.** Those groups are copied twice, also if the cut heals meanwhile. `status` counts the second move as rebalancing.
