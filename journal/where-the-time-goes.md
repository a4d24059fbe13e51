# Where the time goes

## The questions

One machine can't answer these. It has the memory for four real workers, one disk, and no handshakes among hundreds.

1. **On 600 workers:** which of a first and a later night's fixed costs are left, and do analysts get their answers in time at the target's rates, also through a worker's and the leader's death? Why does a small buffer fail attempts? Twelve machines come first, for the costs that don't grow with the workers.
2. **On tens of real workers:** does the real night keep every machine's cores busy to its end, with a crowded region and with a death?
3. **On 2,000 workers:** what grows with the square of the workers, and does the leader keep up?

## The method

`bench/run` reads every attempt's start and end from the job's timeline, and every machine's cores, disk and link from its kernel, in steps of 2 s.
*Half*, *90%* and *last* are the seconds at which so many workers had ended their last attempt of a phase. The shares are means over all machines, from the phase's start to its 90%.
A disk or link is busy by its share of the cap. A machine *waits* for as much of a step as its busiest device was idle, so the shares overlap. The machines are VMs whose traffic passes through tunnels on their own cores, and their speeds differ up to twofold.
Each line is one run. The records are in [bench/results](../bench/results).

## 600 workers

`117c0e37` on 200 machines of two cores, each with three workers, a disk capped at 42 MiB/s and a link to other racks of 8.4 MiB/s. The input is 1.06 TB in 30 million files, with one phenotype. Ten analysts made 1,000 reads, 200 listings and 200 closes a second throughout. All rows were right, and the three scans of the second night's input had the same bytes.

```sh
bench/run full --steps load,nights,again,late-death,follow-ups,leader --direct --shape night --seed 92 --cohort-flags='--bytes 994000000000 --files 30000000' \
  --workers-per-machine 3 --worker-flags='--memory=2200m --slots=1' --disk-mib-s 42 --link-mib-s 8.4 ...
```

The disks set the limits. A first night reads its input in 120 s and then its runs in 9. A later one reads the runs and 2% of the input in 12 s.

| Night: seconds; limit | Phase | From | Half | 90% | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **First, cold: 218; 129** | Plan | 0 | | | 7.5 | | | | | One machine's work |
| | Sample | 7.5 | 9.6 | 9.7 | 14 | 49% | 37% | 0% | 32% | One task checks the table |
| | Maps | 15 | 143 | 156 | 190 | 68% | 89% | 35% | 7% | The job dropped 14 sound workers, and ran their 124 maps again |
| | Reduces | 160 | 181 | 186 | 217 | 71% | 20% | 23% | 22% | They waited for those workers' partitions to be refilled |
| **Later: 158; 12** | Check | 0.5 | | | 4.5 | 41% | 41% | 7% | 49% | One task |
| | Maps | 4.6 | 9.6 | 104 | 143 | 41% | 43% | 5% | 48% | Maps waited 20 to 60 s for one swamped machine, and seven workers were dropped |
| | Reduces | 108 | 121 | 126 | 156 | 45% | 48% | 25% | 33% | Refills again |
| **Nothing new: 72; 9** | Maps | 2.9 | 5.0 | 6.1 | 68 | 40% | 25% | 9% | 43% | One more worker was dropped |
| | Reduces | 12 | 36 | 44 | 70 | 36% | 40% | 45% | 33% | Partitions moved back to the workers that had lost them |
| **First, warm, a machine dies at 126 s: 188; 130** | Maps | 7.7 | 132 | 134 | 137 | 47% | 96% | 36% | 3% | The dead machine's 66 maps |
| | Reduces | 141 | 150 | 155 | 187 | 52% | 21% | 38% | 34% | One piece took 40 s, over a link that repair had filled |

**It is the tail.** Half of the workers were on time in every night, and much of the later nights' disk time was scrubbing. The release before took 45 s for a later night, so this round's rules for slow workers had made it worse. [The causes and the fixes](nights-on-600-workers.md) have their own entry.

| Median and worst minute's p99, ms | Read | Listing | Close |
|---|---|---|---|
| Beside the load, at 50,000 files a second | 33; 32,193 | 23; 25,365 | 90; 5,118 |
| First night, cold | 27; 1,402 | 13; 130 | 157; 9,805 |
| Later night | 20; 2,588 | 12; 1,525 | 119; 1,492 |
| First night with the death | 23; 272 | 12; 149 | 115; 1,290 |

- **6,351 calls failed beside the load.** Followers [fell behind](lagging-followers.md), and reads waited for them.
- **The leader's death ended the run.** With one follow-up a second, [each new leader ran out of memory](bugs/follow-ups-fill-the-leader.md). So that step has no time, and the small buffer was not run.
- On twelve such machines, a first night took 42 s for one read of 24, and a later one 16. The leader's death amid the maps cost 4 s, and no call waited over 5.4 s. A machine's death cost 34 s, since [repair filled the links](repair-on-full-links.md).

## The real night, first try

`5e3de468` on 20 machines of eight cores with AVX2 alone, with 1,000 phenotypes, 500,000 samples and 2.2 million variants. **It was stopped after 560 s, with 16% of its rows done.** That is about 700 µs a row, with the cores over 90% busy, where one machine with AVX-512 took 60.

The profile had no one hot spot, but 12 to 22% in the collector. The runners' start-up cache held the compiler's profiles of the machine that had built the archive, so on other vectors the kernels were compiled for the wrong classes. No run on one machine could have shown that.

Its tests began only at 156 s. The stage for new samples took 132 s of that, since the job dropped one sound worker, spared two more, and decoded again. The fit took 229 s with the cores 21% busy: two blocks on one core each for 124 s, and a finisher of 22 s.
