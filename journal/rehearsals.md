# No entry may stop the log

## The problem

A command was committed before anybody had run it. If it threw, ran out of memory or took minutes, it did so on all five nodes, at every start.
That happened [once](bugs/one-commit-poisons-log.md), and the leader then counted a commit's names. New features brought it back three times:
by [history](bugs/two-markers-stop-metadata.md), by [series](bugs/large-upload-after-many-scans.md) and by [depth](bugs/deep-s3-delete-stalls-metadata.md). The work depends on the state, so no count of the request predicts it.

## Options

The first four were compared on paper.

| Option | Verdict |
|---|---|
| Predict more multipliers | That is what failed |
| Turn an exception into a refusal as the entry is applied | One node's bad disk or small heap would split the replicas silently |
| Meter each entry as it is applied | It is exact, but protects only format 6, and misses exceptions. Every read becomes part of the format, so a later change to a loop could split the replicas |
| Apply an oversized old entry by the new rule | A node with a larger heap may have applied it by the old one |
| **Rehearse on the leader, and let members spill to disk** | Chosen. Neither changes what an entry means |

## The design

`Rehearsals` applies every entry to a snapshot before it is logged, and discards the changes.

- An entry that throws is refused. If it is the leader's own chore, it is tried again while service goes on, and `roost status` names it and exits 1.
- An entry over 15 million steps or 400 MiB of changes is refused, if its sender can split it. A step is a key, or 64 bytes of a value.
- Another copy of a refused command might pass later. So the leader logs a command with the same id that is sure to fail, and the first of the two in the log gives the answer.

`SpillingTransaction` keeps at most 256 MiB of an entry's changes in the heap. The rest go to sorted tables, which the database takes in one step.

| Rehearsed in memory, with 64 series, on a busy machine | Million steps | MiB | Seconds |
|---|---|---|---|
| 499,000 files in one folder | 3.0 | 185 | 5.3 |
| 249,000 files, each in a new folder | 4.7 | 190 | 4.8 |
| 62 files, each 8,000 new folders deep | 4.1 | 127 | 3.3 |
| The dearest random command, 8,180 folders deep under 998 snapshots | 3.3 | 3 | Not timed |

`RandomEntriesTest` draws commands on three names, also with depth, series and snapshots at their limits together. `RehearsalsTest`, `ProposerTest` and `TransactionTest` cover the rest.
In a check by hand, 400 of its histories in format 5 left the same tables under `3ae707c4` and the new build. They left out the entries that repeat a key of history.

## The cost, and what is left

- The leader applies each entry twice, so the largest commit takes some seconds longer.
- A rehearsal is no proof. Entries in flight can change the state before this one is applied.
- A job's end, a revocation, upkeep and the withdrawal of all results after a loss are logged whatever they cost, and are rehearsed only up to the budget. Their changes can spill, but their time has no bound.
- Reaping, the snapshots' upkeep and sweeping share an entry, so a bug in one suspends all three.

## Wrong guesses

- A step seemed to cost the same everywhere. But `FrozenLinks` built two trees of a thousand ids for each folder, and the test at the limits had not ended after 150 s. It uses sorted arrays now.
