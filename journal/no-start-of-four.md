# Four metadata nodes no longer start by themselves

## The problem

Four nodes [proved that nothing was missing](cold-start.md), and [lacked a saved file](bugs/cold-start-trusts-dismissed-notaries.md). The proof assumed that no entry commits on three members without the panel that older logs name. Its searches had no operator.

## The attempt to keep it

`PanelSearchTest` got two more steps, each tried without the other. Both lose a committed entry.

- **A dismissal.** A, B and C go on without D, E and the notaries. B and C return with old folders, and A is late.
- **A recovery from old folders.** A, B and C go back to a log that names panel P, while D and E keep one that names Q. New changes are attested by P. B and C then forget, and the four ask Q.

In the first case, the four nodes and the notaries hold just what they would if A had died before the dismissal and nothing had been lost. That is the case which the feature exists for. So no rule can start in the one and wait in the other.
With that shown, second starts and rolled-back notaries were not added to the search. They can only add losses.

| Option | Verdict |
|---|---|
| Wait if any folder is empty | On paper: it passes the tester's script, and fails with old folders |
| Tell the dismissed notaries when they return | On paper: the power may fail first |
| Ask every worker, as a witness | On paper: the only workers that know may be on the machines of A, B and C |
| Forbid dismissals | The search still finds the loss after a recovery |
| Forbid recoveries by three as well | The old searches hold. But three sound nodes could then be down for good, changes would still depend on certain workers, and a notary at a second address of a member's machine would still break the proof |
| **Take it out** | Chosen |

## Beside the release

Its members still trust a panel, and its leaders still seat one. A new leader seats the empty panel at once, in the usual three entries, and keeps the old one up to date meanwhile.
`PanelSearchTest` covers that change under the release's rule, which is kept as `ReleasedProof`. No format is involved, so the way back stays open.
`Release`, `FourthCopy`, `PanelKeeper` and `Notary` remain for this alone. The old bug remains for as long as four members run the release.

## The cost

When fewer than three nodes are caught up and one is dead, as after a power cut that a machine doesn't survive, nothing is served until an operator runs `roost meta recover`. The release served after 17 s.
Space then returns only after `roost meta resume`. The faults `cold-start` and `cold-start-from-one-log` now require the wait, run both commands, and check as before that nothing was lost.

In return, any three nodes suffice for changes again.

## Checks

The tester's script gives no verdict now, since it needs a panel. Staged on the release, and with the new build from the power cut on, it holds, and so does its control.

The three `cold-start` faults ran once, with seed 7, on four cores of a machine with a load of about 250. **That run did not pass,** and was stopped before its final check.
`cold-start` met its conditions. `cold-start-without-proof` did too, but showed too little progress before its cut.
In `cold-start-from-one-log`, the recovery's leader lost its lead after 42 s, while the other three were still catching up. The four then waited for a second `roost meta recover`, which the fault doesn't run.
