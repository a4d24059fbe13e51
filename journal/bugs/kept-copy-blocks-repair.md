# A former holder's kept copy took the room for its own repair

**Found by** an independent model tester (`core13`).

**How it showed.** Long after a restore, a replaced worker returned as another holder was lost. It was the only possible target, and 79% full of its old copies. The blocks stayed a copy short.

**Cause.** Since [an earlier fix](late-worker-frees-second-copy.md) it keeps those until three others serve them. Repair wanted the group's whole size free on it. Neither gave way.

**Fix.** Repair counts only the share of the group's blocks that a target doesn't report as kept. The report has no sizes, so this is an estimate; a joiner that runs short stops, as before.

**Test.** `RelocationTest.aRepairNeedsNoRoomForWhatItsTargetKeeps`.

**Left.** A worker with under two blocks free is no target, even if it keeps the whole group.
