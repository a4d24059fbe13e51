# Excerpts: a follow-up without its home

## The problem

On 600 workers, a follow-up whose home had died took 20 to 86 s, where 15 are allowed. It ran a map for each group, only to learn which kept outputs count, and then waited until the whole partition was refilled.
A real partition has 16 GB, so by arithmetic the refill alone would take 80 s of one disk.

## Options

| Option | Verdict |
|---|---|
| A second sorted copy | No. [It lost](second-copy.md) on the worst night |
| Run the maps, and pull only the job's keys | Not built. It leaves 4,800 maps, and the leader of that run started 118 tasks a second |
| **Pull only the job's keys, by the selection that another home remembers** | Chosen |

Every home remembers which outputs and cells had the job's digest. Any such selection serves every partition, since equal digests mean equal records.
So the scheduler gives the partition to the home of another. That asks all workers which outputs they have, and pulls those by name, with the job's key ranges, into scratch.
The dead worker's own slices come from its mirror. If anything is lacking, the home says that it has forgotten, and the maps run as before. An older source ignores the ranges and sends everything, which is as right.

Logs are unsorted within a partition, so each source reads all that it has of it: by arithmetic 27 MB in some 200 seeks, or 2 s. All sources are asked at once. In the usual 48 lanes that would take 25 s.

## What went wrong

- **A remembered selection was not the whole.** It left out the outputs that have no record in its own lot, so that those can be dropped. With files split by chromosome, an excerpt by it would have silently lacked records. This was seen in reading, before anything ran. The rest is now remembered apart, and `KeptShuffleTest` has such a file.
- **That rest named outputs that nobody keeps,** those of maps that only adopted. The test then fell back on the maps. An output's end now says if it is empty.

## Measured

Six workers with disks of 2 MiB/s, on four busy cores, and a scan of twelve single variants all over the genome. One run each: 20.4 s with all homes, and 21.1 s with one dead. No map ran, and the bytes were the same.
That shows the death's cost to be small there. It doesn't show the 15 s on 600 workers, which were not run. In `KeptShuffleTest`, an excerpt of three keys in a thousand moves under a hundredth of the shuffle.

## Left

Each such follow-up costs every disk that read again, until `mend-kept` or a night has refilled the partition. After a change of the input there is no digest to recall, and the old way stands.
