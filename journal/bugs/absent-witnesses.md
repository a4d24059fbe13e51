# Lost changes went unnoticed while their witnesses were away

**Found by** the project's own review; it was a known issue, which [had only been weighed](../one-count-of-copies.md#not-fixed-a-loss-of-metadata-whose-witnesses-all-stay-away).

**How it would show.** All five metadata nodes lose their last second, and the three workers that witnessed it stay down. The others free the lost files' bytes after the delete delay.

**Cause.** A new leader didn't know who the witnesses were, so it took the other workers' reports for proof that nothing was lost.

| Option | Verdict |
|---|---|
| Hold deletion until all workers have reported | One dead worker stops all purges after each election |
| Hold it while any three are unheard | Usual on 2,000 workers. And it ends when they are forgotten, which only moves the window |
| Log the witnesses in an entry of their own | More entries on an idle cluster |
| **Let the next command carry their names** | Chosen. It rides in `IdFloor`, only when the panel has changed |

**Fix.** From format 8, the log names the three witnesses, and a new leader keeps them if it can. If others have reported to it and none of these has, it logs a hold on deletion, `UNWITNESSED`.
One witness's report ends the hold, or shows the loss. So does `meta resume --anyway`. The witnesses are on three machines, so two failures never cause the hold.

**Test.** `AbsentWitnessesTest`. Once, on real processes with four workers: the one that was no witness caused the hold when it was alone at an election, and a witness and a resume each ended it. No changes were lost in that run.

**Cost.** If all three are dead at an election, no space returns and no drain ends until an admin acts.

**The first version** also waited for witnesses that had been drained and switched off, as a tester showed: on a quiet cluster no command had named new ones. A panel with a draining member is now not waited for, which `norDoWitnessesThatWereDrained` shows.
The panel can still lie in one rack if nothing was saved since a second joined.

**Left.** A save is acknowledged when one witness has synced it. If the power fails before the others have, and only they come back, the loss is still unnoticed. So it is if the lost changes include a change of the witnesses, and only the earlier ones come back.
