# Follow-ups ran every leader out of memory

**Seen** on 600 workers, with one follow-up a second. The leader was killed, and about thirty follow-ups piled up. The next leader ran out of its heap of 2 GB 15 s after it took over, and so did the one after it. With three of five nodes gone, the service stood. Nothing was lost.

**Cause,** by reading and arithmetic. A job asks every worker what it has kept, and each answer had the kept shuffle's 2,400 boundary keys. That is about 90 MB of heap for a job, which the scheduler's budget didn't count. It grows with the square of the workers: on 2,000, one job would have taken 1 GB.

**Fix.** Workers name a layout by its id. A job with a base has the keys already, and any other asks one worker for them. The budget now counts the answers too.

**Cost.** One more round trip for a job that finds kept output but has no base.

**Why no test saw it.** The simulation passes messages by reference, so all its answers shared one list of keys.
