# Jobs on a cluster that stays cut

**Problem.** When racks lost each other but not the leader, each report of an unreachable source ran its maps again, often on a worker that some other home
could not reach. A job of 24 maps ran them again over 300 times, and finished no reduce.

**Choice.** A report about a live source reruns nothing. It is an edge in a graph of broken links. Once one has lasted 2 s, the job does without a cover of that
graph, found greedily, and treats those workers as lost. The set only grows, so every round leaves fewer workers and the job ends. The same test, with a mapper
that gives other bytes each time, now takes 12 s with 12 or 13 maps run again (one run of each cut, nine workers on a busy machine).

**Two covers are worse than one.** The leader finds a cover too, from all traffic, and places blocks by it. Where two racks have lost each other, either is a
cover. A job that chose alone could gather on the side that the leader avoids, and then have trouble writing. So it starts from the leader's.

**When to give up what is there.** The leader's list stops new tasks and partitions after 3 s, which costs nothing if the cut heals. Giving up a home costs its
worker's maps, an hour's work on a real night, and a cut in the middle of the maps may heal long before anything waits for it. So that happens only when the job is
held up. Homes' reports alone were not enough: if the cut begins after the partitions are whole, no home reports anything, and a reduce that can't write at its
home and can't be read from elsewhere fails in turn in both places. A failed or stalled attempt therefore counts too, while the leader has a list.

**Not chosen:** relaying through a third worker, which would keep all workers but needs a second path in the shuffle for a rare fault; and sharing a job's set
with other jobs, since nothing but the leader's list tells of a cut's end.
