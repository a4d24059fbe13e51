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
It has no jobs, removals or clashing eras, and no worker stays away through a resume. `IdsTest`, `RelocationTest`, `IdMemoryTest` and `LostChangesTest` cover those.

## A lead

A mistake in the model once kept leaders from logging a loss that they had seen. Registrations had by then moved the index on, so the next leader saw no loss, and lost files' bytes were freed.
In the product that takes a start of all five on old folders, and a leader that dies between the workers' registrations and its next tick. Only a lost era would then show the loss.
A registration could carry the worker's applied index, and wait as other commands do. That is not built.
