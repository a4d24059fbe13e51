# A catalogue of kept output

Follows [kept-runs.md](kept-runs.md), and replaces the memory of walks in [planning.md](planning.md).

## The problem

Each job rediscovered what was kept. A night with nothing new walked every file, ran every map, and read every cell's notes: 46 s before the first reduce at 30 million files,
and 12 µs of CPU a file. A new leader planned for 44 s. A question about one gene did all of that too.

## What a job needs of its input

Its records, counters, notices and a sample of its keys; the numbers of its files, bytes and groups; and for a few files, the path that goes with an id. All must be what `--no-reuse` gives.

| Where that could live | Verdict |
|---|---|
| Totals in the log, from which a tombstone subtracts a file's notes | No. A purge removes those notes before the next job comes, and the totals would keep its keys |
| The planner's runs in the log | No. 3 GB through Raft at 300 million files, and the leader still handles each run |
| One file in the cluster for each map | No. It survives any two deaths, but nothing sweeps such files, and a map could fail for want of space |
| One manifest for each source | Not now. After a move, a cell's path is known only to the map that adopted it, and a dead source's share would be one huge task |
| **An inventory with each map's output, and a summary in the log that any change discards** | Chosen. Saving, mirrors and the sweep come with the output |

So any map of the base can run again at any time, as before, and deaths and damage need no new rules. Sums are kept for bundles of up to 256 files, cut at folders. Nothing is ever subtracted:
a bundle is carried whole, dropped whole, or taken apart and adopted as before.

## The feed

| Option | Verdict |
|---|---|
| Descend through folders' indexes of last change | It finds no removed name, and reads all of a flat folder for one new file |
| Keep the history of names as a pin does | It would hold back purges |
| Addresses of removed files | A purged folder can't be listed afterwards, and empty files have none |
| **Paths that came and went, for each series, under the id of its latest job** | Chosen. A folder is one row, and so is all that is put into a new one. With no series there is no cost |

A moved file has gone and come, so a new map adopts its cells. A removed file's row names its groups, so only those maps hear of it.

## Decisions

| Question | Answer |
|---|---|
| What if a plan of changes is wrong? | The log has the input's totals from the folders. If the maps' files and bytes don't add up to them, or a group has emptied and that changes the parts, the job plans everything |
| How does a job change its plan? | In a series the job's digest is the sum of its cells', so it is the same in any plan, and finished reduces stand. The change is logged, so that a new leader follows it |
| Are the homes logged? | No. Other series move them. Each job asks every worker, with no probes, which is one small message each |
| How does a home know the records without any map? | It saves its last four selections under their digests |
| Keys for the parts | The share that is drawn is a power of two, so last night's draw holds until the input has doubled |
| Finding a file by its id | A notice carries its file's path. Anything else makes the leader plan the whole input, once, when asked |
| Empty files | Their id was their rank, which every new file changes. In a kept pipeline it is now a hash of the path |
| Side files | A bundle that looked for one keeps no sums. Watching their paths would be a second feed |
| An analyst's code | It writes its own inventories, so they earn no tickets. If such a map must look inside a bundle, the job plans everything |
| Jobs that start together | The later waits for the earlier one's generation, once, unless it has the higher priority. Waiting again would queue twenty follow-ups behind a stream of uploads |
| A new leader on a first night | The other members make the plan too, after the leader has. Logging the plan would cost 3 GB; logging its outline would leave unstarted maps waiting for the walk |

The scan posted a notice for every file of more than one cell, to say that it had calls. At the real size that was 30 million notices for one gatherer. Now only cells without calls post.

## Measured

`bench/run changes`, with the `full` shape at 400 bytes a file, on six workers and 20 cores of a machine with a load of 80 to 135. One run at each size. Trust the CPU more than the seconds.
The scans with nothing new, and the one after the changes, gave the bytes of a scan that reused nothing.

| Seconds to the first reduce; runners' core-seconds | 300,000 files | 3 million |
|---|---|---|
| First night | 6.2; 41 | 38.5; 141 |
| Nothing new, three times | 0.17, 0.69, 1.43; 1.5 to 2.1 | 0.87, 0.32, 0.16; 6.2 to 7.1 |
| A follow-up of 30 kb, three times | 0.22, 0.10, 0.12; 0.4 to 1.2 | 0.12, 0.13, 0.14; 0.3 |
| One folder renamed | 2.0; 6.1 | 3.8; 18.8 |
| 2% new and 1% withdrawn | 1.2; 7.3 | 2.7; 14.5 |
| The plan, for the first night; for those changes | 0.67; 0.03 | 5.0; 0.21 |
| From the leader's death in the maps to the next launch | 2.9 | 2.2 |

The runners' figures include the reduces. The release needed 14 and 36 core-seconds in all for a night with nothing new, in another sitting. The parts were built together, and not timed apart.

A follow-up still read 2 and 11 MB. That is about the size of its partition's table of origins, which has 44 bytes for each cell and is read whole. With files this small that is probably far more than the region's own bytes.
By arithmetic it is 2% of them at the real size.

## What failed

- Summing the digests of all kept jobs failed a seeded test, whose made-up digests are small and collide. Only jobs in a series need the sum, so the others keep their hash.
- The simulation's seed 7 crashed the scheduler: a map-only job joined a series, and was lent a gatherer's result.
- A job that gave up its base reported the base's bytes as reused.

## What is left

- Each home still gets each map's end. [outlines.md](outlines.md) has what has been done about that, and what is left.
- **A crowded partition is not split.** A series keeps its shuffle, so nothing is lost, but one home reads more than its share. That needs homes that own a key range of a partition. `Layout.Read` has that shape.
- **A boundary keeps what two keys began with** after their files' purge. Replacing it needs all jobs on the shuffle to change boundaries at one moment.
- Files that are withdrawn one by one, all over the input, take most bundles apart. That costs what every night did before, but for the walk.
- An inventory's mirror is in its rack, so a rack's outage costs a whole plan.
- The table of origins should be cut by key, as the records are.

