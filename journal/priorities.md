# Priorities and fair shares

## The problem

A free slot went to the job with the fewest attempts, and in a tie to the oldest. Nothing ever took a slot back. So the night waited for analysts' longest tasks, an owner's share grew with her number of jobs,
and beside more jobs than slots a new small one lost every tie, once for each of its five phases.

## Slots for a higher job

To a job that has waited a second, a slot that a lower job holds counts as free. Dispatch, spilling and backups all ask that one question, and the launch stops the youngest attempt.
The second is for clusters of short tasks, where slots come free without any loss. A separate search for victims would have had to repeat the rules of locality.

The worker doesn't count lower attempts against a higher launch, since Java code may take a minute to notice that it was stopped.

| Against endless restarts | Why not |
|---|---|
| Youngest first, and nothing else | A high job that takes every slot each minute stops a task of two minutes for ever |
| A task is safe after two stops | Then a whole worker can be safe, and the night waits |
| Pause in place of stopping | Tasks are threads, and would keep their memory |
| **One attempt on each worker, whose task was stopped before, moves beside the slots** | Chosen. It costs the night one core of a worker for one task's length |

A job without slots still holds its shuffle. So a stuck job makes a lower one fail for space, one every two minutes. With [the ledger](space-ledger.md), that one begins again later instead.

## Small jobs

Within an owner's jobs, the one that has had least slot time goes first, up to 10 s. Past that they count as equal, and share by their numbers of attempts as before.
Least service first without that bound would let a new large job take every slot for as long as the old one had run. Time is charged ahead from the plan, so most large jobs are never small.

That is enough where others' tasks are short. Beside 64 jobs whose tasks hang, the two places beside a worker's slots decide, and it took three tries:

| Rule for those places | What happened |
|---|---|
| Only a small job takes one from a large one, and a stopped task never gets another | On a busy machine the scan used up its 10 s, and its finisher was still waiting after 90 s |
| Any job takes one from a job that has had over twice as much, once that attempt has outlasted all its own time. The last place is kept from such jobs | 31 s. Jobs of 1,000 tiny maps looked as small as the scan, and each had its turn |
| Also, each task is charged 10 ms at least, and no large job takes the last place while a small one runs | See below |

Jobs of a few tasks that hang can't be told from small ones until each has run for a second or two. So in the first minute after 64 of those arrive, a small job waited among them.
Now a job's age is added to its slot time in that order, so a newcomer goes before those that have waited. On one simulated worker, five maps of 0.2 s beside 64 such jobs took 28 s before, and take 1.4 s at most.
Age plays no part in who loses a place: younger jobs that hang would then keep an older one out for ever. A small job that arrives before or amid such a burst still takes its turn in it.

Two cures for that were tried on one simulated worker of four slots. These are the seconds until the two maps of a small job were done, when it was the 5th, 33rd and 60th of 65 jobs. All the others hung.

| Rule | Maps of 0.2 s | Maps of 0.8 s | Attempts at once |
|---|---|---|---|
| **As it is:** two places, for a second each | 35, 17, 32 | 37, 18, 34 | 6 |
| For a quarter of a second each | 10, 10, 10 | 65, 48, 64 | 7 |
| Eight places | 0.3, 9, 9 | 0.9, 11, 11 | 12 |

Neither was kept. Shorter turns stop the small job's own tasks, and a cold runner needs more than that to start. Eight places put twice as many tasks into a worker's memory.
The jobs look alike until they run, so in any order the last waits for all the others' turns. `SharingTest.aSmallJobAmidABurstOfJobsThatHangStartsSoon` stays a known bug.

## Disks

A request's place in a disk's queue is its arrival, a second earlier for a high job and a second later for a low one. Strict order would starve a follow-up beside the night.
The priority belongs to the thread, and is carried to the threads that read ahead: a parameter would have passed through some twenty classes. It covers local input, map output, pulls and reducers' reads.
Reads for another machine's task, homes' writes of runs, new blocks and uplinks don't have it yet. Only the order has been tested, not the gain on a real disk.

## Measured

`bench/run crowd` on six local workers with 24 slots, on 20 cores of a machine whose load was 90 to 170. So the small scan alone varied from 0.4 to 6 s, and a difference of one second can't be seen.
The runs were not alternated. Every finished scan had the same bytes.

| Small scan, in seconds | Alone | Beside 64 scans | Beside 64 jobs that hang |
|---|---|---|---|
| Before, at a load of 45 | 0.2 to 0.7 | 21.3 at first | Not done after about 3 minutes |
| With the new order, in two runs | 0.7 to 6.2 | 1.2 to 6.0, with up to 64 running | Over 30 |
| The final rule, first run | 1.1 to 5.3 | 2.5, with 32 still running | Over 30 |
| The final rule, second run | 0.7 to 4.3 | 0.4, with 31 still running | 0.5 to 2.4 |
| The final rule, third run, at a load of 90 | 0.4 to 2.7 | 1.0, with 59 still running | 0.5 to 2.8 |

I did not find why that first run was slow. My guess is that a scan which is starved of cores uses up its 10 s, and then must wait as long as it has run before it takes a place. Charging CPU time would cure that.

A high job had all 24 slots after 1.4 to 2.0 s in five runs, and the job that gave way had no failed attempt.
