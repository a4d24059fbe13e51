# Three short jobs that got slower

**Problem.** [Timed in turns](final-figures.md), the leader's death cost a short night 7 s where it had cost 3, a one-file job took a third longer than in `b78623a4`, and a first night of small files took twice as long as in the first version.
The runs below were on a machine with a load of 40 to 200 on 32 cores, so only phases and pairs mean much.

## The leader's death: fixed

Each runner has its own client for a job, which remembers the leader. A finisher that was launched after the failover asked the dead leader for the reducers' notes, and waited out its 3 s of silence. So the night paid twice.

**My first try did not show it.** I stopped the leader amid the maps, when no runner had yet called it, and the cost was under 3 s. It takes a runner that has written output before the death.
With the leader stopped amid 48 reduces, the finisher took 3.5, 0.2, 0.2 and 3.4 s. So it was the moment of the death, and not the version.

A worker now tells a runner with each task which node launched it. The finisher then took 0.1 to 0.2 s in all four runs that the death reached. A new job's runners also no longer begin by asking the first node in the list.

**Left:** any other idle client, such as a mount, still waits 3 s at its first call after a silent death. Knocking first would cure that, but would send every client to the followers whenever the leader is slow.

## The one-file job: a cold reducer

| ms, on a new cluster of twelve workers | `b78623a4` | `82908b40` |
|---|---|---|
| The reduce, on a runner that has never tested a row | 290 to 350 | 560 to 660 |
| The rest of the job | 290 to 500 | 320 to 580 |

Each job's one partition has another home, so the first jobs all meet a cold reducer. Three fifths of its tests are `DosageStrip.turn`, which is vector code that is not yet compiled.
After twenty jobs on four workers, the job took 173 to 223 ms in `b78623a4`, and 150 to 245 in `f771b166`. So the loss is 0.3 s, once in a runner's life, and the kernel that causes it makes common variants quick. It stays.

## The first night of small files

1 GB in 5,000 files, with one phenotype, on four workers.

| | The first version | `f771b166` |
|---|---|---|
| The first scan on a new cluster: seconds; the runners' CPU | 2.8; 10.6 | 8.4; 37 |
| The fourth to sixth | 0.8 to 0.9; 3.3 | 1.4 to 1.6; 4.4 to 5.1 |

**Warm, the profile is flat.** The maps take 0.55 s and the reduces 0.6. The reduces hold what is new: a third of their time joins the batches' calls and compares their strands, and the tests' kernels are made for many phenotypes.
The sample and the gatherer add 0.15 s. Keeping the output costs less than the runs differ, by `--no-reuse`.

**Cold, the kernels wait for the compiler.** It takes the methods first whose counters rise fastest, and uncompiled vector loops are too slow to raise theirs. A runner of two cores has one thread for it, and the kernels waited 2 to 5 s.

| In `runner.options` | Runners' CPU in a first scan of 17 phenotypes and 100,000 samples | A first one-file job, s |
|---|---|---|
| As it is | 121, 141 | 1.3, 1.4 |
| The kernels' callers wait for the compiler (`BackgroundCompilation`) | 69, 76 | 1.7, 1.9 |
| Only the loops' callers wait | 100 | |
| Six compiler threads | 92 | |
| Both waiting and six threads | 71, 74 | 1.7 |

A warm scan takes 16 to 20. **None was kept.** Waiting slows the smallest jobs, and did not shorten the larger scan's 19 s. A real worker of eight cores has three such threads already, and on small workers more would need memory that nobody has counted.
