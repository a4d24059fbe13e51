# One state machine for lost metadata

## The problem

Recovery, restore and resume shared a state without a name. It lay in eight stored fields, five predicates of `Restoration` and three flags of `IdGuard`.
Five callers each combined those in their own way, and `Term` put them in order, between its locks and calls. The simulation ran none of it.

## The design

| Class | Job |
|---|---|
| `Trust` | The states `NORMAL`, `STRAYS`, `SUSPECT` and `FROZEN`, what each admits, the logged steps between them, and `mayDelete` |
| `LossWatch` | One leader's decisions: what reports show, what must be logged next, and which commands must wait |
| `Manifests` | What a worker is told under each state |
| `KnownIds` | What a worker remembers and reports |

None does I/O. `IdGuard` now only gives out floors, `Restoration` only plants a backup, and `IdMemory` only writes files. `Eras`, `Relocation`, `CopyRanking`, `SetAside` and `Witnesses` stay, as they are mechanisms and decide no state.

The state is read from the old fields, and not stored as one. Old entries must replay to the same records, so a stored state would have needed both sets of rules for good.

One behaviour changed. The trash, `status` and a refused writer used to go by the log alone, and manifests also by a loss that a worker had just shown. Now all go by both.

## In the simulation

Every simulated leader has a `LossWatch`, and every worker `KnownIds`. So the `cluster` scenario shows that no ordinary fault passes for a loss, since all space must return without a resume.
The `loss` scenario cuts the log up to three times, as old folders, a recovery or a restore would, while files are saved and groups move.

1,500 seeds found no bug in the product. Two planted defects fail 48 and 8 of 60 seeds.
The `cluster` scenario did show that an epoch can rise in the middle of a term without any loss, which the model had not allowed for.
Jobs and removals [came later](gaps-in-tests.md). It has no clashing eras, and no worker stays away through a resume. `IdsTest`, `RelocationTest`, `IdMemoryTest` and `LostChangesTest` cover those.

## A leader that dies early

A mistake in the model once kept leaders from logging a loss that they had seen, and the next leader then saw none. That pointed to [a real loss](bugs/loss-hidden-by-a-brief-leader.md).
Workers are now told of the `Witnessed` index, which stands still at the start of each term.

| Option | Verdict |
|---|---|
| A registration carries the worker's index, and waits | Not built. It was my first plan, but other workers' registrations, the reaper and a skip of ids move the log on too |
| Each index carries a mark of its history | [Built later](bugs/loss-outgrown.md), in format 6. It closes the gap that is described below, and changes a worker's file, three messages and the witnesses' watermark |
| The index stands still until a save, a move, or the workers' reports | The scenario's failures fell from 25 of 600 seeds to 3 of 1,500. In two, a save came before any report. In the third a resume did, and had to be given twice |
| **The same, where a save before any report doesn't count, and a resume waits for reports** | Chosen |

**Left.** The only workers that know of the lost changes stay away while others report, and the leader changes before they return. Only a lost era then shows the loss.
A second's delay of theirs is enough, if another worker reports, a save moves the index, and the leader dies (a `@KnownBug` in `IdsTest`). Two cures were weighed and not built.
If saves didn't move the index until all had reported, those of each term's first seconds would have no witness, which hides a loss more easily. If they waited, every election with a dead worker would stall them for 5 s.
