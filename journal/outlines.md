# Fewer maps, and an outline in place of the list

Follows [six-hundred-workers.md](six-hundred-workers.md) and [catalogue.md](catalogue.md).

## The problems

All five come from the run on 600 workers. The causes were found on one machine, by reading and by a profile of the scheduler's simulation at that size.

| What the run showed | Cause | Change |
|---|---|---|
| 29,870 maps for 2% of new files | `--maps 15000` was applied to the new files, and again to the carried ones | About one map for each group, which carries its inventories and reads its new files |
| 15,455 maps with no file changed | A machine died in that scan, and new homes need the maps' claims. The flags were the same | The same |
| 9 s between the last map and the first reduce | Until the parts are cut, the first reduce stands for all. The scheduler weighed it again for each partition of each home that reported, and each weighing visited every partition. Meanwhile the leader copied its list of 400,000 keys once for each map, and sent each home 440 kB | None of the three is done now |
| A scan read 159 GB where the runs have 78, and wrote 55 | The later night gave each source a fourth segment, so by arithmetic all of them merged their whole logs in the next pause | Merging waits until the shuffle has been unused for a second for each MiB, and ten minutes at most |
| Cores idle for the last 40% of a night | 2,000 partitions give a home three or four | A new shuffle of a job in pieces rounds its partitions up to a multiple of the workers |

In the profile, on a warm JVM, one round of weighing took 1.2 s of the scheduler's thread, copying the keys of 4,800 maps 1.3 s, and sorting them 0.5 s with the quicker comparison.
The real leader had two cores and 15,000 maps. The gatherer's part of the 9 s, about 3, is untouched.

## What a home must hear

| Option | Verdict |
|---|---|
| Each map's output, digest and source, from the scheduler | 18 bytes a map for each home: 0.16 GB from the leader on 600 workers, and 1.7 GB on 2,000 |
| A manifest that each home fetches from each source | It has the same bytes in all, and costs a round of pulls after the last map |
| That, with receipts by a log's serial | A home would hold nothing for each map. But purges, mirrors and claims all go by output, so all would change. Not built |
| **The number of maps, and a hash of their digests** | Chosen. A home has each map's digest from its end, so it can check the hash itself. Any doubt makes it ask for the list, and go on as before |

Outputs with equal digests were interchangeable already, so the hash gives the same promise as the list: every home reads the same bytes of each map.
A home asks for the list if a pull fails, a source is given up, the logs end too soon, the hash differs, or it lacks something that a map adopted.

Two smaller cuts go with it. A map's notes and notices have batches of their own, so each home got two empty messages for each map. They are now counted in the next message.
And the cut into parts is sent as a change, where the whole setup was sent again.

| By arithmetic, on 600 workers | Before | After |
|---|---|---|
| From the leader after a first night's last map | 260 MB | 20 MB |
| Messages that a home pulls on a first night | 60,000 | 30,000 |
| The same on a later night | 90,000 | 10,000 |

## Measured

`bench/run changes` with 200,000 files and 900 MB on twelve local workers, and `--maps 6000 --reduces 2000`. One run each, on a machine with a load of 25 to 200, so trust the counts.

| 2% new and 1% withdrawn | Maps | Seconds to the first reduce | Workers' core-seconds |
|---|---|---|---|
| Before | 6,218 | 14.4 | 182 |
| Fewer maps | 298 | 2.4 | 41 |
| And all the rest, which twelve workers are too few to show | 301 | 2.8 | 44 |

`bench/run withdrawal`, with 20,000 files on four workers, one run: purging 1% rewrote 42 of 72 MB, and at most 0.99 of one worker's kept bytes. The aim was one pass.

`bench/run late-homes` on twelve workers, one run: the busiest disk made 189 seeks on a clean night, 313 when three homes in four paused, and 238 with a death and its refill.

## What failed

- The change for the cut left out the new number of reduces. A follow-up's finisher then waited for ever for a second part's note. No unit test had a job whose parts shrink; `bench/run changes` found it.
- A home that went by the list, and then got a new leader's outline, neither followed the logs nor asked for the list, so its job hung. The simulation found it, and `PullPlanTest` now shows it.
- Merging a group's maps without a limit gave maps that adopted from 60 outputs, and so decoded a sixteenth of their input again. A map now reports how many outputs it uses.

## What is left

- **A home still gets each map's end, and holds a receipt for each output** of up to 40 nights: by arithmetic 30 MB on 600 workers and 100 MB on 2,000. To end that, make an output's id a log's id and a number,
  and keep receipts, claims and selections as a set of numbers for each log. Slices stay one for each batch and home unless sources merge them.
- **Nothing new still waits for the job's check,** since the pieces are cut by the cost that it gives. Homes now fetch and read the table meanwhile.
- The workers' disks read 1.4 to 2.3 GB in the first night of the three later runs above, and nothing in the first. Other changes came in between, and the cause is not known.
- A death in such a scan still runs a map for each group. The new homes could take the selection from a neighbour, if a selection listed the outputs that have no records there.
- A rack's outage still costs a whole plan. Its files must be decoded again in any case, which that plan spreads over three times as many maps.
- Splitting a crowded partition, keys in boundaries and the table of origins are as [catalogue.md](catalogue.md#what-is-left) has them.
