# Nights on real machines, and the step to 400 TB

**Problem.** The scan had been timed only while its shuffle fitted in memory, on a cohort whose largest file was a sixth of it. The figures are in
[docs/performance.md](../docs/performance.md), and their runs are in [bench/results](../bench/results). Earlier versions' runs are in that folder at `4d32567`.

## The benchmark
| Question | Choice | Why |
|---|---|---|
| File sizes | Log-normal, σ = 1.8, each file to the batch with most room | It gives a real cohort's 64 KB to 2 GB around 13 MB. Zipf's law put a sixth in one file |
| Making 57 GB quickly | A part for each machine, a file's slices on all cores, and libdeflate | 80 core-seconds a GB, where zlib took 190 |
| Driving many machines | The same command on all, kept in step by one socket | The earlier timetable by the clock wasted its slack, and voided late runs |
| Keeping runs out of the cache | Drop only what was just written | Dropping everything would also drop a reader's read-ahead, and count it twice. A memory cgroup would have hidden the nodes from the machines' fault tools |
| A silent death | Drop the packets of Roost's ports, then kill | A stopped process's kernel still answers |
| Runs that can be compared | Put every node's folder back before each, with blocks as hard links | After a death, repair left one worker nearly empty and later runs had rebalancing beside them: 15 GB of it after a rack's outage. It also lets the release take turns with a version that upgrades its folders |
| The release's buffer | A heap of 127 MiB, so 51 for the shuffle | At 65 MiB its workers ran out of heap. Those two runs are marked void, and a node that exits now voids a run |

Bytes sent are counted before the link's queue, so they include what is dropped and sent again: 39 GB across racks in the first sort, where Roost counted 33.

## Twelve machines
First night; later night, in seconds. One read is 91 s on `night` and 94 to 99 on `genomes`, which grew from night to night.

| Version | Buffer | `night` | `genomes` | What the timeline showed |
|---|---|---|---|---|
| Release | 51, 64 MiB | 129, 129; 122, 116 | 218; 242 | A later night that starts at once reuses 6 to 9% |
| `f89b78e` | 16 MiB | 214; 61 | 371; 127 | Requests of 150 KB. A home merged runs on the thread that writes them, and all sources waited up to 22 s |
| About `73a2ad1` | 48 MiB | 134; 48 | 209; 103 | Maps at the disks' cap. Parts of 1,700 to 27,000 rows, since the sample weighed stored bytes and not output |
| `2ba3907` | 56, 64 MiB | 130, 130; 30 | 154; 48 | [A weighted sample](weighted-sample.md), merging on its own thread, and shorter records, together. The reduces cost 470 core-seconds |
| `1475a75` | The same | 124 to 126; 28 to 33 | 147 to 152; 39 to 46 | Reduces placed by their sizes, and a kernel that allocates less |
| `fb0e0ad` | 56 MiB | 121; 25 | | A later night's maps ask for fewer cells. It is one run, so the gain is not certain |
| `2c65526` | 60, 62 MiB | 113 to 117; 20 to 21 | 127 to 134; 30 to 36 | [Parts cut after the maps](parts-after-maps.md), a cheaper reduce and merge, the check beside the table, and no scrubbing in a job's gaps, together. The reduces cost 240 core-seconds |

The second row's buffer was my mistake: a twentieth of the shuffle, without working out that the requests would fall far below 1 MiB. It found the stall, though.

**`regions`** first took 144 and 41 s, on `4d32567`. On both nights its sample took up to 21 s and read 4 GB, since each window of 64 KiB cost a header of 5 MB and two lines of megabytes.
With one such window for each file, and an eighth of the sample on later nights, it takes 122 to 126 and 25 to 30 s.

**A slow worker** first cost 192 s where a clean night took 144: it ran its four reduces alone for 37 s while 22 slots idled. A home now has room for more merges than slots, so that others can take its reduces, and with the other changes it takes 153 to 159 s against 122 to 126.

The release could not load `genomes` or `regions` for the last series: its puts gave up while the five metadata nodes shared two cores with the table's generator. The new version loaded them, and so the release has no runs there.

## Where the extra crossings were
The devices had shown 3.4 to 4.2 crossings of the shuffle, for a design of three. **Wrong guess:** that the shuffle itself read something twice. By the timelines of `1475a75`, `fb0e0ad` and `4d32567`:

| Beyond three crossings, in a first night | GB | Now |
|---|---|---|
| Rebalancing of a cluster that had just been loaded | About 0.9, read and written | It doesn't start for so little |
| Scrubbing, whenever the disks paused | 0.15 a second, in a core-bound tail | It keeps out of a job's gaps |
| The mirror of the slices whose source is their home | A twelfth of the shuffle, read and written | Stays. It is a six-hundredth at the real size |
| The table, copied to every worker | 1 on `genomes` and `regions` | Stays, and doesn't grow with the input |
| Headers and the ends of lines, read by more than one map | 3 on `regions`, with the sample | Stays |

`night` now shows 3.1.

## The roofline
On `night`, for twelve machines together:

| | Amount | Least, s | Measured, s |
|---|---|---|---|
| Read the input | 57 GB at 629 MB/s | 90 | 97 to 100, with the start and the sample |
| Write the shuffle twice | 9.0 GB | Beside the reads here; 14 more on one spindle | |
| Send three quarters of it across racks | 3.7 GB at 126 MB/s | 29, beside the reads | |
| The maps' cores | 870 core-seconds on 24 | 36, beside the reads | |
| Read the runs | 4.6 GB | 7, beside the reduces | |
| The reduces' cores | 240 core-seconds on 24 | 10 | 17, with a wait of 3 s and a tail of 6 |
| A first night | | 100 | 113 to 117 |
| A later night | 1.1 GB new, then reduces of 160 core-seconds | 9 | 20 to 21 |

The targets are 113 and 18 s. What is left of both is mostly fixed: 4 s before the first map, 3 between the last map and busy reducers, and a tail in which the slowest machines end their reduces.
On `genomes` 1.10× allows 9 s beyond the read, and its reduces alone use the cores for 14. I had expected the disks to bind both nights.

## What broke at each size
| Size | What happened | What was done |
|---|---|---|
| 12 | Every runner of the archive exited as Java started: a sealed jar, with a start-up cache from another path. The job waited for ever | The build unseals it, and a job now fails when no runner starts |
| 60 | Sixty puts at once opened 7,200 pipelines. All failed within 35 s, each having tried one overloaded head for 20 s | Six lanes for each of the client's cores; with that alone, 284 GB loaded in 158 s. Lost heads also get two minutes now |
| 60 | Rebalancing ran through both nights of a cluster that had just been loaded, with up to 100 MB/s across racks | Nothing |
| 20, with 3 million files | Planning took about 8 s on a leader that had just started | [Planning](planning.md) has since halved its CPU |
| 200, with 600 workers | Two hundred loaders that each spread over all workers: "the metadata service is unavailable" within a minute, twice, and repair began with nothing dead | `generate --here`, which was not enough: a third load failed in the same way |
| The same | Over those three loads the leader sent 3.6 GB and dropped 269,000 attempts to connect. Its VM's tunnel had one core, which was full | A client now asks for a long list of workers once, which I had no time to try at this size |
| The same, with a changed loader | Stable, but 17,000 files a second while the workers idled. The apply thread was 42% busy, and I did not find the limit | 30 million files would have taken half an hour, so I loaded 4 million |
| The same, scanning | Both nights were right, and no map ran again. The first map ended at 25 s and the last at 189, with the disks at two thirds of their cap. **The disks read 1.5 TB for an input of 0.77**, and 337 GB on the later night for about 70 | [It was the scrubbers](full-shape.md#the-disks-read-twice-the-input) |

The changed loader, which is not in the product, differed in five ways at once, so I don't know which mattered. It fetched the list of workers at most every 5 s and from one thread,
waited up to 2 s between tries and 120 s in all, spaced its commits by 3 s, ran at a lower priority, and started over 75 s. My first suspect is the list: a client fetches all 600 entries again whenever a head is slow.

## 400 TB
A worker has 667 GB like `night`, 8 cores, and one disk of 200 MB/s that reads and writes share. The measured shuffle is 8.0% of the input, or 54 GB.
The devices wrote 1.97 times that, and read 1.14 times it beyond the input.

| For each worker | Amount | Minutes |
|---|---|---|
| Read the input | 667 GB | 56 |
| Write the logs and the runs | 106 GB | 9 |
| Beside that, the maps' cores | 15.3 core-seconds a GB | 21 |
| Beside that, the rack's uplink | 95% of 1.6 TB at 1.2 GB/s | 21 |
| The reduces' cores | 4.2 core-seconds a GB | 6, or 10 if the measured wait and tail grow with the input |
| Beside that, reading the runs | 61 GB | 5 |
| **A first night** | | **70 to 75** |
| Read 2% of new files | 13 GB | 1 |
| A later night's reduces | 2.8 core-seconds a GB, and the same reads | 5, or 9 with the wait and tail |
| **A later night** | | **6 to 10** |

The targets' roofline is 59 to 71 and 2 to 6 minutes. Seeks are left out: with the default buffer, requests are 8 MiB, which adds a fifth to the shuffle's 14 minutes.
The release's 90 minutes was arithmetic too, from 8.7 crossings. On these machines it crossed 5.2 to 5.6 times, with any rebalancing, and its writes were free, which is why its first night on `night` is only a tenth slower here.
