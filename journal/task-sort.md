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
The reducer's runs arrive in map order, so a stable sort of them all gives the order that a merge would.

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

## Not done
The 2 GB and 20 GB sorts have not been timed. Compression of spills and pieces has not been tried: the sort's records are
random, and the scan packs its own values. It may pay for text on throttled uplinks.
