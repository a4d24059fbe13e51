# What a death costs

## The problems

A first night had three maps for each group: 28 GB each at 2 TB a worker, and 280 GB at 20. A lost map runs again on one core, at about 58 MB/s, so a late death cost 8 or 80 minutes.
A dead worker's kept genotypes got their second copy back by 1,500 MiB a map and night, which took 18 or 180 nights. Both figures are arithmetic.

## Shorter maps

| Option | Verdict |
|---|---|
| Cut a lost map into helpers, whose output it then adopts | Not built. It needs a new kind of task, and homes would see several ends for one map |
| Run a lost map on several threads | Not built. One disk still needs 140 s for 28 GB |
| **A cap of 32 blocks for each map** | Chosen. The plan stays a function of the input, and clean nights end more evenly |

The cap holds only for kept pipelines, whose output is a sum over cells. Another job's parts may depend on its maps. The leader writes the cap into the spec from format 7 on, so a job that runs through the upgrade keeps its plan.
It adds no map beyond 400,000, since each home keeps a receipt for each.

A later night's maps carry a whole group, and decode little. If one finds that it must decode over twice the cap again, as after two deaths, the job plans its whole input, as it does for a lost inventory.

The real scheduler, in simulation (`DeathTest`). Disks do 200 MB/s and cores 58. A home dies, so all of its maps run again. One seed, and only the maps' phase:

| Seconds, on 600 workers of 2 TB | Maps | Clean | Death at 50% | At 80% | At 97% |
|---|---|---|---|---|---|
| Three maps for a group | 14,400 | 3,667 | 3,675 | 3,852 | 4,157 |
| The cap | 46,566 | 3,375 | 3,381 | 3,386 | 3,527 |

The target allows 294 s more than the clean night. The worst death costs 152, which is one map on one core.

At 20 TB, with four disks and 16 slots, 2,000 workers reach the limit of 400,000 maps, and their clean night took 8,647 s. The run with a death was too slow to finish, so 100 workers stood in, with maps of the same 33 GB:

| Seconds | Clean | Death at 97% |
|---|---|---|
| Three maps for a group | 10,414 | 15,781 |
| The cap | 8,608 | 9,178 |

That death costs 570 s, where the target allows 555 on 2,000 workers, so it is **just missed.** It is again one map on one core. The floor, with all 48 partners' disks, is 174 s. Nearer to it lie only helpers.

**More maps did not help.** With the maps of 27 GB that a limit of 500,000 would give, the clean night took 8,490 s. A death at 80% cost 7 s, but one at 97% cost 781 s. That is about two maps' time, so I take it that some waited for a slot on their two holders. The limit stays.

## The second copy, by day

| Option | Verdict |
|---|---|
| Decode all of it in the next night | No. That puts the dead worker's whole share on the critical path |
| Rebuild its log from the homes | Not built. Every home would read all its runs for one part in 600 |
| **Repeat the last scan's maps as a job of low priority** | Chosen. Adoption, homes, mirrors and the catalogue need no change |

The job is the scan's own spec, without its references and output. Its maps adopt no mirror, and its reduces do nothing but wait until their homes are whole.
So it also refills the dead worker's partitions and decodes the day's new files, and a night with nothing new then runs no map (`MendingTest`).
By arithmetic it takes 8 minutes at 2 TB and 80 at 20, on 24 cores.

The leader submits it when workers have come or gone and then been calm for 15 repair delays. It can't tell which restart lost anything, and a needless run only adopts.

## Left

- On a later night, a death's cost is mostly the refill of its partitions, which this doesn't touch.
- After a death, homes ask for the list of maps. By arithmetic the leader then sends 0.5 GB on a first night of 600 workers, and 14 GB on one of 2,000. The simulation has only four homes.
- A new leader forgets restarts that were not yet mended. It does know of workers that are still away.
- An analyst's own kept job is still mended a sixteenth a night, since her jar goes with her job.
