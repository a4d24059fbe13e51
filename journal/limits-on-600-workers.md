# The limits, on 600 workers

Follows [600 workers again](where-the-time-goes.md#600-workers-again), where the leader's absence of 3 s cost the analysts 90, a sick machine held two jobs, and the planned death missed its night.

## The questions

Calls are now [bounded](bounded-calls.md), but that was shown only on one machine. It can't hold 600 workers, their handshakes, or the connections of ten jobs to each.

1. Beside the analysts' 1,400 calls and one follow-up a second, and ten other jobs, does any call fail or wait over 15 s when a machine dies, the leader dies, or a machine starves?
2. What does each of those cost the night, and are all answers right?
3. What does a small job cost that grows with the workers?

The machines are those of the last run, so that the seconds compare: 100 of three cores with six workers each. Fewer can't hold 600 workers in memory.
The faults come straight after the two nights that the follow-ups need. The first run finds what to fix, and a second one tries the fixes.

## The answer

**Calls ride through the leader's death and a machine's, but jobs don't keep their pace, and the whole load was too much for these machines.**
Every night that ended was right, and all scans of one input had the same bytes. No analyst's call gave a wrong answer.

## The set-up

```sh
flags=(--direct --shape night --seed 131 --cohort-flags='--bytes 240000000000 --files 1000000' --workers-per-machine 6 --worker-flags='--memory=1600m --slots=1'
  --job-flags=--priority=high --disk-mib-s 50 --link-mib-s 17 --limit 400 ...)
bench/run load "${flags[@]}"
bench/run full --steps nights,follow-ups,others,late-death,early-leader,later-starved,starved "${flags[@]}"
```

A worker had half a core, where a real one has eight, and the analysts' rates were not scaled down. The metadata nodes had four cores in the first run, and eight in the second, whose seed was 132.
Each run had two to five VMs whose hosts took a fifth to three quarters of their time. In the second, one of those held the first leader and another the analysts. Twice I paused that leader to move the lead.
Each line is one run, and [the records](../bench/results/limits-100-machines.jsonl) have those that the benchmark printed. [The method](where-the-time-goes.md#the-method) is the usual one. A first night's limit is 49 s, and a later one's 3.

**No command ran through all its steps.** I stopped four of the five that began a night, and began again with other steps. The fault `starved` never ran on a first night, and the leader never died beside the ten other jobs.

## The first run, at `7019d4b7`

| Night: seconds | Phase | From | Half | 90% | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **First, cold: 142** | Maps | 8 | 61 | 85 | 113 | 68% | 79% | 19% | 11% | The job dropped a machine whose link was full of analysts' reads |
| | Reduces | 94 | 128 | 134 | 140 | 69% | 40% | 14% | 19% | Refills |
| **Later: 64** | Maps | 4 | 12 | 16 | 40 | 77% | 26% | 8% | 22% | Not examined |
| | Reduces | 34 | 47 | 49 | 62 | 62% | 44% | 18% | 30% | A sick machine and its rack mates |
| **First, the leader dies at 10 s: 284** | Maps | 18 | 90 | 106 | 145 | 70% | 54% | 17% | 19% | The job began again only 20 s after the election, and then dropped sick workers one by one |
| | Reduces | 97 | 123 | 126 | 283 | 81% | 4% | 18% | 18% | [Refills went back to the sick machine](bugs/refills-return-to-a-sick-machine.md) |
| **First, warm, a machine dies at 58 s: 98** | Maps | 8 | 59 | 64 | 73 | 61% | 90% | 25% | 6% | |
| | Reduces | 67 | 77 | 80 | 95 | 69% | 13% | 32% | 26% | The sick machine |

The last two had no follow-ups or other jobs beside them. With those, [the scheduler was swamped](bugs/waiting-jobs-swamp-the-scheduler.md) before the death was due, and `job list` failed after 90 s. When I restarted all nodes with 286 jobs waiting and no new ones, all ended within 90 s.

It also showed that [second tries swamp a hot block](bugs/second-tries-swamp-a-hot-block.md), that [all reads fled to a new leader](bugs/reads-flee-to-a-new-leader.md), and that [a full link passed for a cut](bugs/full-link-taken-for-cut.md).

## The second run

| Night: seconds | Phase | From | Half | 90% | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **First, cold, `42005b70`: 131** | Maps | 8 | 62 | 68 | 111 | 79% | 84% | 24% | 7% | 16 workers were spared for slow disks, and three were dropped |
| | Reduces | 92 | 118 | 122 | 128 | 77% | 47% | 14% | 12% | |
| **Later: 54** | Maps | 5 | 15 | 18 | 30 | 72% | 31% | 6% | 24% | |
| | Reduces | 31 | 44 | 46 | 51 | 60% | 43% | 32% | 29% | |
| **First, beside follow-ups and ten jobs, a machine dies at 70 s, `82047874`: cancelled at 400** | Maps | 12 | 195 | 317 | 407 | 75% | | | | Nearly all had ended by 80 s. Swamped machines then fell silent, and 600 ran again |
| | Reduces | 144 | 201 | 295 | 407 | | | | | 2,395 of 2,400 were done. [Follow-ups fell back together](bugs/follow-ups-fall-back-together.md) |
| **All input decoded, cold, `8891099f`: 120** | Maps | 23 | 76 | 77 | 80 | 77% | 92% | 27% | 4% | No tail |
| | Reduces | 85 | 110 | 113 | 117 | 81% | 38% | 18% | 14% | No tail |
| **Later, beside follow-ups, the leader dies at 14 s: 185** | Reduces | 1 | 42 | 89 | 183 | 56% | 26% | 9% | 41% | The job dropped five workers of a sick machine, and then waited 85 s for the sixth |
| **Later, beside follow-ups, a machine starves: 253** | Reduces | 4 | 20 | 176 | 252 | 68% | | | | At 34 s no worker had one map's inventory, so it planned its whole input and ran 14,400 maps |

| Median; the worst, in seconds | Read | Listing | Close | Follow-up | Failed calls |
|---|---|---|---|---|---|
| `7019d4b7`: first night, cold | 0.77; 128 | 0.01; 0.8 | 0.15; 12 | | 0 |
| The leader dies | 0.07; 81 | 0.02; 20 | 0.10; 16 | | 144 |
| A machine dies | 0.03; 5.6 | 0.01; 0.5 | 0.08; 1.7 | | 0 |
| `82047874`: a leader with over half of its time stolen, and its pause | 0.69; 57 | 0.77; 39 | 1.7; 11 | 26; 42 | 1,167, and 4,787 in all |
| Ten other jobs and a machine's death | 0.06; 14 | 0.02; 2 | 0.3; 54 | Up to minutes | 0 |
| `8891099f`: idle | 0.02; 0.1 | 0.01; 0.1 | 0.05; 1.1 | 3.1; 4.9 | 0 |
| All input decoded, cold | 0.03; 9.6 | 0.01; 0.2 | 0.18; 8.2 | | 0 |
| **The leader dies** | 0.02; **11** | 0.01; **10** | 0.08; **12** | 7.6; 92 | **0** |
| **A machine starves** | 0.03; 2.2 | 0.01; 0.8 | 0.11; 3.4 | Minutes | 0 |
| Ten other jobs and a first night begin, with 200 follow-ups waiting | 0.33; 115 | 0.02; 2.0 | 0.53; 26 | Minutes | 0 |

So reads, listings and closes met A2 through the leader's death and beside a starved machine. **Follow-ups missed it by far, and so did all calls under the whole load.**
The follow-ups were checked up to the leader's death, and the later ones were not. Nor were the closed files of the second run read back, or its other jobs' verdicts printed for the nights with faults.

## Wrong guesses and mistakes

- **I blamed all slow reads on second tries.** The benchmark drew its popular files' sizes anew in each run. In the second, the three most popular had over 200 kB each, which made 74 MB/s for holders whose links carry 53. Its own process then ran out of heap.
  The sizes are now the same in every run, at 35 MB/s. The first run's are unknown, so its reads and the second's don't compare, and the gain of that fix is not measured.
- **A stopped benchmark left its caps on the links,** and the next command failed on them. That cost four minutes of the whole cluster.
- **The benchmark checks follow-ups slower than they come,** so a night's line is printed minutes late. I took three lines from the jobs' timelines instead.
- Turns for follow-ups that fall back did not stop them from piling up. They made the cause smaller: three jobs ran all maps in the starved night, where the run before had ten within three minutes.

## What stands in the way

1. **A later night loses its base too easily.** One inventory that a starved worker can't give makes it plan everything, and follow-ups meanwhile have no night to recall. That job's memory also kept new ones from being planned.
2. **A sick machine's workers are still dropped one at a time,** and by each job anew. With one worker on a machine, as at Kestrel, only the second part applies.
3. **A machine that falls behind gets more handshakes.** On one, they took 40% of a worker's time, and it had 21,000 connections where a sound one had 8,500.
4. **A new leader starts jobs only when workers stop arriving,** which took 13 and 20 s.
5. A leader whose cores are taken keeps the lead.
6. The list of workers is still sent whole after each change, and heartbeats still knock at every lost peer. Neither showed in the leader's profiles on 600 workers.

2,000 workers were not tried, since 600 did not hold.
