# A job that can never fit fails late (open)

**Found by** the fault `job-too-big`, which allows the job 60 s. It is not fixed, and no fix has been tried since these runs.

**How it showed.** Two runs on seven cores of a shared machine, for the job with no reduces. Times are from its submission.

| Run | First write of a block that met a full disk | Space back | Result |
|---|---|---|---|
| 1 | 45 s | 74 s | Failed: no end in 60 s |
| 2 | 30 s | 62 s | Passed |

**What the logs show.** Most of the minute passes before any block meets a full disk. From then on, the first run's workers logged about 390 writes that ended with `No space left on device`, within 25 s.

**Suspects,** from reading only.

- Why the job takes so long to fill the disks is not known.
- A full disk reaches the writer as a `BrokenPipeline`, not as `NO_SPACE`. `Window` allows ten in a row, with growing pauses, and any synced byte resets the count. If they run out, `Verdict` blames the cluster, so the scheduler counts no refusal.
- `OpenBlocks.lend` lends blocks that are already open without asking whether their holders have room.
- `JobSpace.helpsItself` spares the job while an attempt with progress runs on a worker that has not refused, though a refusal of blocks speaks for all workers.
