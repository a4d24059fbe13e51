# The parts of the scheduler's core

## The problem

`scheduler/core` was one package of 48 classes. A comment sorted them into parts, but nothing held the code to it, and most of those parts used each other.
Its `Stage`, the tasks of one phase, also clashed with the stages of a job.

## Options

| Option | Verdict |
|---|---|
| Move the classes as they were | Workers, tasks and figures stay in one cycle, since `Worker` held `Attempt`s and `Chronicle` marked them |
| An interface for each call between parts | Each would have one implementation |
| **Move the two pieces of state that pointed upwards** | Chosen. `Workloads` has each worker's attempts, and `Chronicle` knows only their ids |

The eight parts now form no cycle, and `ModuleStructureTest` keeps it so. The price is that about 300 members became public, among them `Task`'s fields.
Two cycles remain inside parts: `Job` with `JobSpace`, and a `TaskSet` with its tasks, attempts and backlog.

## The check

Every action of `RandomFaultsTest` and `LongReducesTest` was hashed with its time and its place in the order, before and after: orders, launches, notes and timelines whole, and the others by their kind.
Both gave 432,124 actions and the same hash.
