# Jobs in stages

## The problem

`roost fit` and the gene tests each need two shuffles, and `scan --model` three stages. Chained by the command, they would stop with their submitter, leave temporary folders behind, and put genotypes in the trash.

## Options

| Option | What changes | Verdict |
|---|---|---|
| The command chains jobs | Nothing | The problem |
| A driver task submits them | A task would need the right to submit, and to survive its own death | Several ids, and names for the temporary folders |
| One scheduler job with more phases | Every key of a task, result, home, pull and runner gains a stage. Core's `Job` gets a second loop | The only one that could overlap stages. No user needs that, since each stage waits for a finisher |
| Each stage is a job of its own in the log | Two tables from job to stage and back. Pins, attachments and cancellation need a parent | Workers can't tell the job from an id |
| **Each stage is a *run*: a view of the one record, under the job's id with the stage in its top byte** | One branch in the entry that ends a job | Chosen |

The scheduler's core, the workers and the shuffle see ordinary jobs, and have no code for stages. A run's end moves its hidden folder aside, takes the finisher's files as references, and starts the next run, all in one entry.
An old run's commands and credentials name a run that has ended, so they are refused as an ended job's are. A job of one stage is its own run, so stored jobs need no conversion.

## The same bytes

The ordinary planner cuts tasks by placement group, in block order. Temporary files lie wherever their writers ran, so after a failure it would give other maps, another order of each key's values, another sample and other parts.
`TemporaryPlanner` cuts them in name order and by size alone, and takes its default counts from their bytes. Groups only say where a task should run.
That costs locality where a map spans blocks of several groups, as in a part that was joined from pieces. So a map has one file's range, or several whole small files, and is not an even cut across files.

After lost metadata changes, a job begins with its first stage again. The lost history may have freed its temporary files.

## Wrong guesses

- The first API let only the first stage read the job's input, and only the next stage read temporary files. `scan --model` and `--condition` end with the kept scan, and `--loco` begins without input. So a stage now says what it reads, and may let its files last.
- A counter of runs, raised at a restart too, looked safer than reusing a stage's id. But a lost history may have used the next number for another stage, and a worker may still hold its maps.

## Not built

- `shared` values end with their stage, so each stage parses the table again. Keeping them needs the runner to know that a forgotten run has a successor.
- Temporary files have three copies. One would do if a lost file ran its task again, but the stage's shuffle is gone by then.
