# Design review of the job side

One pass by a reviewer, a model, that wrote none of this code. It read `api`, `formats`, `runner`, `worker`, `shuffle`, `stream`,
`examples`, `cohort` and the job commands whole, most of `scheduler` and `bench/`, and the scan's mapper, reducer, shuffle
records and VCF reader. It did not read the decoding of calls, the statistics, the table reader, the plots or the peers' harness. The question was whether
a slice can be lost, doubled or taken from two attempts, whether an order depends on timing, and whether anything hangs or grows.

## Defects

No wrong answer was found. Each test below failed before its fix. None of these was seen on a cluster: they came from reading.

| Defect | Why it matters | Fix | Test |
|---|---|---|---|
| A reducer that waited for map output made no progress, so `--task-timeout` killed it and charged it a try | At 24 to 84 MB/s a core, a 27 GB map takes 5 to 19 minutes, and the timeout is 10. One lost map could restart all reducers, and four such waits failed the job | The worker's signs of life count as progress | `ShuffleTest.waitingForALostMapIsNotAHang` |
| Ending a job gave its shuffle budget back, but its bytes stayed reachable through its index, or through a spill on a hung disk | Other jobs could fill the same 40% of the heap again meanwhile, and a worker exits when it runs out | Closing drops the bytes | `PieceStoreTest` |
| Removing ended jobs' folders stopped at the first that failed, and forgot the others. A task can cause that | The space stayed used until the next start | Each is tried, by `Trees.delete` | `TaskAgentTest.whateverATaskLeavesInItsFolderGoesWithTheJob` |
| The agent looked at staged files' attributes under its lock | A hung disk would have stopped orders, and the agent's close | Done before the lock is taken | None of its own |

The first fix has a price. If all three holders of a lost map's input are down, its reducers now keep their slots until one returns.
Before, the job failed after 40 minutes. A job may be delayed, so waiting is right, and `roost job status` names the holders.

## Why the seams hold

| Seam | Argument |
|---|---|
| Slices in any order | Each record carries its map through buffer, spill and merge, and ties go by run. Only neighbouring spills are merged, and no combiner runs in a merge, so memory changes the passes and never the order |
| Resumed fetches, relays, third copies | All only add whole slices under (map, digest). A reducer takes each map once, by the digest that the scheduler named, and the runner refuses a map that begins twice. Claims may be released early, which costs a second transfer at worst |
| "Safe" reports | They only decide whether a map runs again at once. A wrong one ends in a report of missing output, and a rerun |
| Incremental news | A session starts with whole lists, and a change without one breaks the session. A new digest is always sent whole |
| Shared prefixes | The writer forgets its last record at each partition, so a slice decodes alone, after any other |
| Range boundaries | A sample stops by the bytes that it has read, and the scan's header cache changes those. I took this for a breach of rule 8, wrongly: once a VCF window has given a key, its next read is past the window's end, which stops it anyway. Only a header of about 16 MiB could matter |
| A worker that starts again without a disk | The scheduler sees a restart. Threads of the old parts may still delete a spill or staged copy whose name the new parts reuse, but that shows as a damaged or missing file, which is fetched or made again |

## Simplified

- `TaskAgent` no longer reports (`Reporter`) or judges staged files (`HostedJob`). It went from 355 lines to 290.
- The runner's `Shuffle` is now `MapOutput` and `ReduceInput`.
- Five copies of a CRC32C helper are `Checksums`. The fetcher and the relay ask a peer through `SliceStreams`.
- In `bench/`, the night's throttles, the list of workers and CPU times are each written once.
- The architecture page lists the job side's packages. The shuffle's page said that tasks spill to the first disk only, which was no longer so.

A search for names and job-side proto fields that are never read or never written found none that is dead. `Codec.DOUBLE` is
public API, and the web page reads `Mark.scheduler`. A search for repeated lines listed 285 pairs in the repository, 282 of them alike in shape
only. The repeats above were found by reading.

## Left alone

- **`Lines.find` beside `ByteSearch.first`.** I expected to delete it. With `ByteSearch`, cutting lines with keys of about 6 bytes ran at
  487 and 394 MB/s against 650 and 695, and with 100-byte keys at 1,846 and 1,698 against 1,706 and 1,496 (one thread, best of 15, a busy machine: indicative).
  Short lines are the usual case for streaming.
- **A wait in `TaskContext.shared` counts against the waiter's timeout.** It is the first defect again, on a small scale. Excusing it would turn
  two builders that need each other from a failure into a hang.
- **`InParallel`** is not replaced by `Gatherers.mapConcurrent`, which cancels by interrupt and has no limit across calls.
- **`Fetcher` and `RackRelay` call each other**, and `PushPlan` has three policies in 300 lines: homes, third copies and wide jobs. They were
  still being measured at scale. They are where I would simplify next.
- **`Shuffle.spillReads`** exists for `SeekTest` alone.
