# Waiting follow-ups swamped the scheduler

[The run on 600 workers](../limits-on-600-workers.md) showed it. Ten other jobs slowed the follow-ups, which came once a second. Within five minutes 270 were waiting, none of the night's progress could be read, and the scheduler's thread did little but tick.

Two causes fed each other:

- Each tick of each job went through all partitions and all workers: 45% of the thread looked for partitions without a home, and 18% listed the workers in service.
- Ticks were queued by the clock. Once one took longer than its interval, ever more of them stood before the events that would have ended jobs.

A job now looks only at the partitions that it reads, and the lists of workers are kept until they change. Only one tick is queued at a time, and ticks take at most half of the thread.

`ManyFollowUpsTest` failed before: a waiting follow-up cost 16 times as much on 600 workers as on 30. `MetronomeTest` shows the ticks. Under overload they come less often, so backups and give-ups come later.

Once a second, each job still compares every worker's room with what it had. That was 6% of what is left, with 300 jobs.
