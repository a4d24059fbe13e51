# The sort on full links

**Problem.** A sort of 18 GB on twelve machines took 355 to 364 s, where its 31.8 GB across racks need 250. Each pair of the four racks had 10.5 MB/s each way.
Counting what arrived over each of those twelve links, every 4 s, showed two separate losses. Every figure here is one run.

| Phase | Least, s | Took, s | What the links showed |
|---|---|---|---|
| Start and sample | | 6 | |
| Shuffle | 109 | 135 | 82% busy. A rack's three links dipped together, and 30% of what was sent was dropped and sent again |
| Output | 143 | 222 | Ten links full and two idle, and then a tail of 80 s. The busiest had carried 1.7 times the output of the idlest |

## The shuffle

Sorts that were cancelled after 30 to 45 s, with 110 MiB of shuffle memory:

| | MB/s that arrived, of 126 |
|---|---|
| As it was: six pulls at once, and batches of a third of the source's memory | 104 |
| Batches of an eighth | 105 |
| And runs written at 58% of the home's memory, not 72 | 108 |
| Batches of an eighth, and three pulls | 92 |
| The same with six, and the kernel's CUBIC in place of BBR | 110 |
| **The same with twelve, and BBR** | **115**, and 110 over a whole shuffle |

**Wrong guesses.** A batch ends just past its size, so only two of the three fitted, and I took that for the cause. Then I blamed homes that stop pulling while they write a run.
Both gained next to nothing. The sockets showed the real one: pulls start and stop, BBR takes each burst for its share of the link, and the queue drops a third. A stream that
has lost its last packets waits 0.3 to 0.7 s for a time-out, and with six streams a home is too often waiting on all that cross one link. I had chosen six in the belief that more would only queue.

Batches are now a sixth: every run with twelve pulls had small ones, but an eighth made more requests of the disk than `ShuffleLimitsTest` allows. A source with the default memory holds two dozen either way. The earlier flush did not: it shortens runs by a sixth on every night.
What is left are dips of one source for 2 to 3 s, which I didn't trace.

## The output

A part goes to one group, and so over one link, and a head took its groups in a fixed order. Six writers in a rack thus chose among three links at random, which leaves a quarter idle.
A model of that, with 500 draws of the four racks:

| Choice of group | Median, s; ninth decile | The same if heads are in mid-round |
|---|---|---|
| In a fixed order | 242; 285 | 239; 286 |
| The rack's least recently used link, among the groups that have not had their turn in this round | 149; 180 | 182; 217 |
| Among the four of those that have waited longest | 179; 184 | 183; 215 |
| The same four, by a fading count of uses | 152; 187 | 182; 211 |
| **The least recently used, among five** | 151; 181 | 182; 214 |

Rounds keep groups equally full, whatever the racks' sizes, and a night's balance depends on that. The fading count remembers the job before, and with one in the model it took 183. The limit is for the head, which takes a repeated group to mean that it has a block in each.

| Whole sorts, with twelve pulls | Seconds | Of that, output |
|---|---|---|
| The second row, 48 reduces | 316 | 183: all links full for most of it, and a tail of 30 |
| The third row, 96 reduces | 322 | 187 |

**Wrong guess:** that smaller parts would shorten the tail. Eight parts a worker are a whole round, and a head's eight groups lie 3, 3 and 2 in the other racks, so one link got ten parts and others seven.

Striping a part over several groups would fill every link to the end. It was not built: it gives up a file's locality, for a gain that exists only where each pair of racks has a cap of its own.
A real rack has one uplink, which the last writers would fill by themselves, and 240 writers where these have six.
[The final runs](earlier-figures.md#the-sort) took 294, 331 and 299 s, each under a new leader. Their shuffles took the same, and the slow one's output fits the model's ninth decile, where one link gets a part more than the others. Its links were not counted one by one.
