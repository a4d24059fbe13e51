# After a recovery, one write purged the whole trash for nothing

**Found by** an independent model tester (`meta4`: `recovery-empties-trash`).

**How it showed.** On nearly full workers, between a recovery and `meta resume`, a `put` needed less than the oldest removal held. All four removals were purged, and the `put` still failed.

**Cause.** Workers [delete nothing](lost-changes-free-bytes.md) until the resume. `TrashKeeper` didn't know, saw the shortage last, and took the next removal.

**Fix.** It takes nothing for space meanwhile, and tells writes and jobs that none is coming. The leader's refusal of a write names `roost meta resume`. Removals still expire after their day.

**Test.** `TrashKeeperTest.nothingIsTakenOrAwaitedWhileWorkersDeleteNothing`.

**Cost.** None.
