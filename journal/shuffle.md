# The shuffle: pull, then push on top

## The problem

15,000 maps and 2,000 reduces make 30 million slices. A request or a seek for each is out of reach, and
with plain pull a death reruns all of that worker's finished maps while every reducer waits.

## The two designs

| | Commit | |
|---|---|---|
| Pull | `b214567` | Each worker asks each other worker once, for all its partitions of all maps held there |
| Push | `6940c08`, the next one | Also sends slices to their homes as maps finish, and a home's own slices to a mate |

Push is only a prefetch. Slices are keyed by (map, digest), and a reducer reads the digests that the
scheduler names and fetches what it lacks. So a losing attempt's push needs no fencing or undoing, and
no answer depends on the scheduler's belief that a map was pushed.

## The comparison

`bench/night` on 4 racks of 3, with 10 MiB/s disks, 8 ms seeks and 6 MiB/s uplinks. Both designs ran from one build, at the tags
`experiment-1` (`ece62f8`) to `experiment-3` (`32adda1`), where `ROOST_PULL_ONLY=1` turns the push off. A worker went silent once 90% of the maps were seen done,
which in the sorts was after the last. Repair ran from 3 s later, and every answer was checked. Each figure is one run, in seconds.

Other work kept the load of the 32 cores between 65 and 380, and the runs were not strictly alternated, so small differences mean nothing.

| Job | Design | Clean | With the death | Maps rerun |
|---|---|---|---|---|
| Scan of 5.19 GB, 385 MB shuffled | Pull | 69.6 | 78.8, 77.5 | 20, 21 |
| | Push | 50.9, 54.6 | 56.9, 57.7 | 1, 1 |
| Sort of 500 MB | Pull | 60.3, 70.2, 57.9 | 54.7, 71.6, 58.5 | 10, 10, 9 |
| | Push | 53.1, 53.2, 59.0 | 54.2, 69.9, 59.2 | 10, 7, 7 |
| The same, a quarter of it with one key | Pull | 92.0 | 97.4 | 11 |
| | Push | 75.1 | 81.9 | 10 |

**Push stays.** In the scan, pull leaves the uplinks idle for the whole map phase and the disks idle for the whole shuffle, and a death
reruns a twelfth of the maps. In a sort the maps outrun the uplinks, so little has been pushed when they end, and both designs rerun
most of the dead worker's maps. Push then gains only its head start, which with even keys is within the noise. Nothing could be removed with the loser: the fetch is what makes a push
safe to lose.

The skewed sorts show a fault of both. The scheduler takes all reduces for equal, so it backs up the large one, which
fetches 120 MB again and writes a part that is thrown away. It would need the partitions' sizes, which only the workers know.

## First measurements

All on one 32-core machine with 4 racks of 3 workers, **while other builds kept the load average between
50 and 95**. The counts are exact. The times are only indicative, and too few to rank the designs.

Scan of 0.9 GB, 300 maps, 24 reduces, 12.6 MB of shuffle; disks 10 MiB/s with 8 ms seeks, uplinks 6 MiB/s.
One worker was paused with SIGSTOP late in the map phase. All rows were verified after each death.
Push here includes `d2eee12`.

| | Clean | With the death | Maps done just after it | Maps rerun | Cross-rack shuffle, clean and with the death |
|---|---|---|---|---|---|
| Pull | 13.7 s | 15.2 s | 300 | 26 | 9.5 and 9.6 MB |
| Push | 13.1 s | 14.8 s | 269 | 2 | 9.2 and 18.4 MB |
| Push, again | | 17.3 s | 299 | 2 | 15.1 MB |

I suspected double pushes for the 18.4 MB. A trace of the repeat showed another cause: the scheduler backed
up 12 of the 24 reducers away from their homes, and each backup fetched its whole partition.

Sort of 150 MB, 48 maps, uplinks 12 MiB/s, the worker paused just after the last map. Output was the same
byte for byte in all four runs.

| | Clean | With the death | Maps rerun, of about 4 |
|---|---|---|---|
| Pull | 10.3 s | 12.4 s | 4 |
| Push | 12.1 s | 12.3 s | 3 |

Push saved little here. By arithmetic the uplinks need about 3 s for this shuffle, so when the maps end
most of it can't have left yet. Push protects only what the network has had time to carry.

Unthrottled, from the last map's hand-over to the last reducer's last input byte:

| | Scan of 1 GB, 14 MB of shuffle | Sort of 100 MB |
|---|---|---|
| Pull | 32 to 78 ms | 74 to 99 ms |
| Push, small batches every 250 ms | 44 to 70 ms | 57 to 60 ms |

The aim was some 10 ms, and it was **not shown**. In these runs the last reducer opened its stream 23 to
62 ms after the last map, and the input then took 1 to 30 ms more in the scan. It needs a quiet machine.

## What changed on the way

- **Small pushes did nothing for a short job.** Warm scans took 0.47 to 0.75 s with pull and 0.77 to 0.91 s
  with push, though under a somewhat higher load. Small batches now wait 0.5 to 1 s before their first push,
  so such a job is in effect pull. The pause grows with the square of the cluster, which keeps small pushes
  to about 5,000 a second in all. Pushing each map to each home would be 9 million requests at full shape.
- **A push and a fetch must not both carry a slice**, or a backlog of pushes would cross the uplinks twice.
  The receiver keeps one table of slices on their way, and answers each offer with what it still wants.
- **That table made a new stall.** A fetch from a dead source kept its slices claimed for its 3 s timeout,
  after the scheduler had named the mate. I noticed it while reading the trace above. Such fetches are now
  broken off. One more run of the scan with a death, with that and other changes of the day, took 14.3 s, reran
  no map and moved 10.4 MB across racks.

## Choices not measured

- Pieces are heap arrays with an object each, about 48 bytes of index. At full shape that is 100,000 to
  150,000 pieces on a worker, or 7 MB. Off-heap pages would spare copies and collections, but need reference
  counts against readers, spills and the end of a job.

## Larger than memory

Spills were ordered by partition and then map, and never merged. A reducer took its slices in map order, which hops between all spills, so
it paid a seek for each spill in each look-ahead: quadratic in the bytes, until every slice had its own.

The reproduction is a sort of 800 MB with 960 maps and 120 reduces, on 12 workers with disks of 50 MiB/s and 8 ms seeks, on a shared machine at a
load of 18 to 40. With the usual heap nothing spills, and the job's input and output take 2,813 seeks and 14.7 s.

| With a heap of 64 MiB | Even keys: seeks, seconds | Skewed: seeks, seconds |
|---|---|---|
| Before, `422ed2b` | 30,491, 36.8 | 25,690, 51.5 |
| Shelves, and reducers that follow them, `150de7a` | 14,620, 21.4; 10,151, 19.1 | **37,493**, 40.2; **33,506**, 38.6 |

[The manual](shuffle-at-homes.md) has the final figures.

**The choice.** Merging spills would keep the protocol, but reads and writes everything once more: 260 GB each way on a real night, or 43 minutes, to
save 7 minutes of seeks. Dealing slices into buckets of maps as they arrive needs about 1,000 buckets, which leaves 300 KB for each write. So the order
moved to where it is free: a reducer sorts everything again anyway, and now takes the map's number as a second key. Only this design was built.

**Wrong guess:** that a home's partitions are always read together. The skewed sort got more seeks than before. A trace of each read showed 23,000 from
fetches of a single partition, for about 18 reducers that ran away from their homes. Ordering a shelf by partition would serve those and break up every
push of part of a shelf. Reading through gaps under 256 KiB serves both.

**Wrong guess:** that the seeks between maps and reduces were the real night's main cost. The arithmetic gave them 100,000 of 937,000. The rest came
from sorts that wrote and read 1 MiB at a time, and spills written 2 MiB at a time, which are now 2 to 13 MB. And passes cost more than either: the
shuffle crosses a disk 9.7 times. Two ways to fewer were not built:

- Maps could hand each 128 MiB run to the worker unmerged, which saves 2. But that makes 4 million pieces of 64 KB on each worker, and a push would
  have to sweep all homes at once through one shared look-ahead, so a slow home would hold up the others.
- Reducers could sort slices as they arrive, which saves 2 more. They would hold slots all through the map phase, and start before the digests are fixed.

`SeekTest` counts reads of spills. Its limits are 34 and 55. With shelves by partition it counted 861, and with readers in map order 114 and 908.

The fault runner passed `kill-in-shuffle`, `destroy-pair` and `pause` at `228bb39` with the shuffle's memory cut to 31 KB and its limit on pieces lifted, which made 1,776 spills.

## Resuming a stream

A stream went partition by partition, and its counts came last, so nothing was known to be whole until the end. A break also reported the source, which
ran its maps again. Streams now go output by output, as shelves lie, with a mark after each. Of an unfinished output the partitions before the last one seen
are whole too. A slice is not resumed midway: on a real night it is 2.6 MB.
