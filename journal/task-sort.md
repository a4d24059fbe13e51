# One sort for both sides of the shuffle

## Problem
Maps must sort without an object per record. A reducer must merge 15,000 runs in (key, map, emission) order, in bounded
memory. Spills decide what a combiner sees, so they can't depend on free memory or timing.

All timings here are indicative: they were taken on a 32-core virtual machine with a load average of 26 to 90 from other
builds. Kernel figures are thread CPU time per record for a million records, the best of 5 to 8 rounds.

## The sort
A record is stood in for by one 64-bit word: five key bytes, the number of key bytes left, and the record's number. The
number makes any sort of the words stable. Ties are reloaded past the bytes that they all share, and sorted again.

| Sorting the words, ns | Random 10-byte keys | Skewed words with a common stem |
|---|---|---|
| Radix, 11 bits a pass | 19 | 87 |
| `Arrays.sort` | 20 | 108 |
| Radix, with `-XX:UseAVX=2` and huge pages | 22 | 95 |
| `Arrays.sort`, likewise | 60 | 155 |

`Arrays.sort` keeps up only with AVX-512, so ranges of 512 words or more use the radix sort.

**Wrong guess:** that sorting would be the cost. Copying 100-byte records out in sorted order took 363 ns each, against
under 20 for the sort, because every record misses the cache. Touching the next 32 records in one loop lets the misses
overlap, and took it to 177. With huge pages, touching three cache lines instead of two took it from 117 to 71.

Transparent huge pages sped up a warm buffer (192 to 117 ns), but the first filling of it took about 750 ns a record
instead of 190. Runners often start cold, so they are off. For the same reason buffers are kept between attempts.

## Merging, or sorting again
A stable sort of all the reducer's runs, taken in map order, gives the order that a merge would. Runs arrive in any order, so the buffer numbers its
records anew by map before it sorts. A spill stores each record's map, for the merge to compare when keys tie.

| Runs | Tree of losers, ns | Copy and sort again, ns |
|---|---|---|
| 24 | 145 | 126 |
| 300 | 239 | 222 |
| 15,000 | 729 | 268 |

Sorting again is no slower for few runs, much faster for many, and needs no second buffer, spill format or overflow path.
The tree of losers only merges spills. Their number at once is bounded by memory, counting each one's largest record.

The limit of 64 MiB on a record follows from this: any record fits the 128 MiB buffer, so none needs a path of its own.

## On a cluster
4 racks of 3 workers on that machine, the job's time without the client's start:

| Job | Runs in order, seconds |
|---|---|
| Sort of 400 MB | 2.7, 1.8, 1.6 |
| Sort of 500 MB | 2.0, 1.2, 1.5, 2.3 |
| Word count of 330 MB in Java | 3.6, 1.4, 1.1 |

In the warm sorts of 500 MB the runners used 5 to 9 CPU seconds and the workers 13 to 23, most of it in the kernel in the
later runs. So the next gain is in the shuffle and the three copies of the output, not in the sort.

## Why the 2 GB sort varied
It had taken 4.7, 8.9 and 15.4 s. These runs are of `8e5463b` on an otherwise idle 32-core VM, in this order. Each row is a new cluster.

| Flags | Seconds | Kernel's CPU seconds | Seconds in which some thread waited for the disk |
|---|---|---|---|
| None, on a new VM | 7.54, 6.01, 14.62 | 114, 84, 77 | 0.9, 0.7, 8.5 |
| None | 4.32, 14.06, 4.15 | 30, 25, 28 | 1.2, 9.0, 1.6 |
| 24 reduces | 4.79, 4.17, 14.39 | 32, 28, 26 | 1.5, 1.6, 9.5 |
| 24 reduces, huge pages | 4.41, 7.78, 5.00 | 27, 24, 24 | 1.5, 4.9, 2.4 |
| 48 reduces | 4.56, 3.59, 14.28 | 32, 25, 26 | 1.5, 1.4, 10.3 |
| 24 reduces | 4.68 | 30 | 1.5 |

There are two causes.

- **A new VM's memory.** Without Roost, touching 60 GB took 20.1 s the first time and 4.6 s the second. With that done beforehand, a new VM's first sort took 4.62 s.
- **Stalls of the disk**, of up to 10 s. The stalled sorts wrote 6.0 GB like the others, which is the output's three copies.

**Wrong guesses:** that reducers' spills or too few reducers mattered, as the flags changed nothing. And that the disk stalls now and then whoever writes:
writing, syncing and removing 12 GB eight times took 3.1 to 3.8 s each. But no first sort of a cluster stalled, in eight, and both sorts of 6 GB did. A sort of 2 GB leaves
12 GB, and removed files keep their space for 60 s. So every stall came with 18 GB or more of fresh data on the disk, which suggests that the host's cache
fills. That was not tested by itself: writing 40 GB without Roost and without removing any would settle it. Nothing in Roost was changed, and the spread remains.

## Not done
The 20 GB sort has not been timed, for lack of disk. Compression of spills and pieces has not been tried: the sort's records are
random, and the scan packs its own values. It may pay for text on throttled uplinks.
