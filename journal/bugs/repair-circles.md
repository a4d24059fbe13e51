# A repair went round between workers on which the group couldn't fit

Found by an independent model tester (`deletion`).

**How it showed.** Two workers with room for part of the group were filled in turn, 14 times, beside an empty one in another rack.

**Cause.** Repair asked only for two blocks of room, preferred the survivors' racks, and remembered no failure. A target kept no reserve either.

**Fix.** The group, and all that is on its way there, must fit before racks are looked at. Failed targets come last. A worker refuses a mend that would leave under one block free, unless it is of a last copy.
Two leads were right as well. A last copy may now go to the machine of a holder that is down, and a full worker is no longer replaced while it checks its copies after a restart.

**Tests.** `RepairProgressTest.aGroupGoesOnlyWhereItFits` and `aLastCopyMayGoToTheMachineOfADeadHolder`, `ReconcileTest.aJoinerLeavesItsReserveFree`,
`UnreadableCopiesTest.aFullWorkerThatIsStillCheckingItsCopiesKeepsThem`.

**Cost.** A group that fits nowhere waits for room, where it used to fill a disk first.
