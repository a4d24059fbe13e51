# The manual contradicted itself in 17 places

**Found by** a model that listed the manual's promises at `939f4c9`. Another checked each against the product.

**Cause.** [Guarantees](../../docs/guarantees.md) states each rule in a line, and the page of its subject had gained exceptions that the line lacked.

**Fix.** Where the requirements made the stronger promise, or no page had an exception, the product changed. Elsewhere the pages now agree, and the behaviour is as it was.

| | Subject | What is true | What changed |
|---|---|---|---|
| 1 | Writes beside a cut or full rack | While two racks are live, a write needs room in two and a link between them. So with only two racks it is refused | Guarantees |
| 2 | The trash's day | A day and a few minutes, by no wall clock, and less if space is short | [The product](trash-emptied-early.md), Guarantees and the README |
| 3 | Whether machines fail a job | Deaths, pauses and cuts never do. A job fails, and says why, if it fills the disks, or if its runners start on no worker that its task can try, or fail to on eight | The product, for [one bad worker](one-bad-worker-fails-job.md) and [full homes](two-full-homes.md); Guarantees and Operations |
| 4 | The first copy | On the client's worker, but a tree is dealt over all | Guarantees |
| 5 | What `get` leaves | No part of a file under its name. A killed one leaves `.roost-*` | Guarantees |
| 6 | A source that changes | Only a change of size or time is seen | [The product](torn-in-tree.md), whose `put` missed even those; Guarantees |
| 7 | Repeated ids | None that a reporting worker has seen. The rest rely on a random skip, and a worker whose block ids came again sets those blocks aside | The product, which now skips jobs' ids too; Storage, Backups and the changelog |
| 8 | Clocks | No guarantee depends on them. `put --resume` compares times | [The product](trash-emptied-early.md), for the trash; Guarantees |
| 9 | A silent runner | It is killed after 20 s only if it also uses no CPU | Runners |
| 10 | A record's writes and crossings | Two writes, and more for extra merges and mirrors. One crossing to its home, and another if a different rack takes its reduce | Guarantees and Shuffle |
| 11 | Only new files are decoded | If the kept shuffle suits the job | Guarantees and Scan |
| 12 | Maps in another rack | After a wait of six times their length, or if the job leaves all holders out | Guarantees |
| 13 | Slow is not dead | While a report gets through every 30 s. On 600 workers one map ran again without a fault, and one live worker was given up. Neither was explained | Guarantees and Performance |
| 14 | `_summary.points/` | It always stays, so the output doesn't depend on the submitter | [The product](points-depend-on-submitter.md) |
| 15 | What has no owner | Any analyst may move it or put it in the trash. Only an admin purges it | [The product](purge-without-owner.md), Guarantees and the README |
| 16 | A task's credential | It is bound to its job, and ends with it | [The product](task-credential-outlived-its-job.md) |
| 17 | The order of a key's values | By map, but in a kept pipeline by file id | Jobs |

**Test.** Each change to the product has its own. None compares the pages.

**Cost.** None beyond those of the fixes.
