# Nights on real machines, and the step to 400 TB

**Problem.** The scan had been timed only while its shuffle fitted in memory, on a cohort whose largest file was a sixth of it. The figures are in
[docs/performance.md](../docs/performance.md), and every run that ended is in [bench/results](../bench/results).

## The benchmark
| Question | Choice | Why |
|---|---|---|
| File sizes | Log-normal, σ = 1.8, each file to the batch with most room | It gives a real cohort's 64 KB to 2 GB around 13 MB. Zipf's law put a sixth in one file |
| Making 57 GB quickly | A part for each machine, a file's slices on all cores, and libdeflate | 80 core-seconds a GB, where zlib took 190 |
| Driving many machines | The same command on all, kept in step by one socket | The earlier timetable by the clock wasted its slack, and voided late runs |
| Keeping runs out of the cache | Drop only what was just written | Dropping everything would also drop a reader's read-ahead, and count it twice. A memory cgroup would have hidden the nodes from the machines' fault tools |
| A silent death | Drop the packets of Roost's ports, then kill | A stopped process's kernel still answers |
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

The second row's buffer was my mistake: a twentieth of the shuffle, without working out that the requests would fall far below 1 MiB. It found the stall, though.

The `repair` run in the results is no measure of idle repair: it killed a worker that an earlier death had left with a quarter of its data.

## The roofline
On `night`, for twelve machines together:

| | Amount | Least, s | Measured, s |
|---|---|---|---|
| Read the input | 57 GB at 629 MB/s | 91 | 101, with the start and the sample |
| Write the shuffle twice | 9.3 GB | Beside the reads here; 15 more on one spindle | |
| Send three quarters of it across racks | 3.5 GB at 126 MB/s | 28, beside the reads | |
| The maps' cores | 1,000 core-seconds on 24 | 42, beside the reads | |
| Read the runs | 4.6 GB | 7, beside the reduces | |
| The reduces' cores | 400 core-seconds on 24 | 17 | 24, with a wait of 4 s and a tail |
| A first night | | 108 | 124 to 126 |
| A later night | 1.1 GB new, then the same reduces | 19 | 28 to 33 |

So the first night's target of 114 s is within reach of a shorter start and tail, but the later night's 20 s needs a cheaper reduce. I had expected the disks to bind both.
The reduce takes 1.7 ms a variant on these VMs, of which the kernel alone, [on a quiet core](many-phenotypes.md#one-phenotype), is 0.7.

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
A worker has 667 GB like `night`, 8 cores, and one disk of 200 MB/s that reads and writes share. The measured shuffle is 8.1% of the input, or 54 GB, and crosses the disk three times.

| For each worker | Amount | Minutes |
|---|---|---|
| Read the input | 667 GB | 56 |
| Write the logs and the runs | 2 × 54 GB | 9 |
| Beside that, the maps' cores | 17.5 core-seconds a GB | 24 |
| Beside that, the rack's uplink | 95% of 1.6 TB at 1.2 GB/s | 21 |
| The reduces' cores | 7 core-seconds a GB | 10, or 15 with the measured tail |
| Beside that, reading the runs | 54 GB | 4.5 |
| **A first night** | | **75 to 80** |
| Read 2% of new files | 13 GB | 1 |
| **A later night**, with the same reduces | | **11 to 16** |

Against the targets' roofline of 59 to 71 and 2 to 6 minutes, the difference is the reduces' cores. Seeks are left out: with the default buffer, requests are 8 MiB, which adds a fifth to the shuffle's 13 minutes.
The release's 90 minutes was arithmetic too, from 8.7 crossings. On these machines it crossed only about five times, and its writes were free, which is why its first night on `night` is no slower here.
