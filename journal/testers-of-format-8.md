# What the testers of the first fixes left open

Three testers, all models, tried `82908b40` and found 13 new bugs, which are fixed. Six more then read the fixes and tried them on real processes, and found 30. So a fix's first form was seldom whole, and several broke something.
The machine was very crowded, and most causes were only read. This lists what is still open. [Changed tests](changed-tests.md#with-format-8) has their verdicts on the tests.

## Wrong answers

Those that they showed are fixed. Matched sets were not checked: two scans of 12 diseases with hundreds of levels were too slow to finish.

A later tester, also a model, tried the last statistical fixes and showed six more. Four are fixed, and these have `@KnownBug` tests:

| What | Cause | What was tried |
|---|---|---|
| `added-covariate-not-heritable-loses-hits`: hits of 1e-13 become 1e-4 at the minor loci of an added covariate that has one major locus. One that explains little of the predictions leaves two thirds of log P | `AddedCovariate` calls a covariate heritable by the product of its covariances with two halves of the genome, which is near 0 if one half has most. It also needs a share of 8/√n, while a covariate is added from 20/n | Nothing was built. Calling a lopsided covariate heritable would also take in ancestry, for a trait with one major locus that differs by ancestry. That would trade lost hits, which get a warning, for false ones in families, and needs a sweep |
| `wild-values-without-peers-too-bold`: two or three carriers reach 0.001 up to 4 times too often if the others have the group's wild values at a sixth of its rate, and 0.0001 up to 12 times if five wild values are of very unlike sizes | As the tester read it, `Cells.ofPeers` lets peers elsewhere hide the group, and `Grades.withPeers` takes only values that are about as large | Nothing, for lack of time for a sweep of the level |

## Failures and waits

| What | Cause |
|---|---|
| Hundreds of large writes at once use up a client's memory | [Writes have no turns](bounded-calls.md#left) |

## Unexplained runs

- `job-too-big` failed once at a load of over 200: its first job had not ended in 60 s. On that crowded machine it later took 43 and 58 s.
- `worker-without-workers` stalled three writes for 11 s of 10, on seven cores at such a load. It then passed twice on fifteen, which is no pass of that run.
