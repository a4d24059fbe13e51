# What the testers of the first fixes left open

Three testers, all models, tried `82908b40` and found 13 new bugs, which are fixed. Six more then read the fixes and tried them on real processes, and found 30. So a fix's first form was seldom whole, and several broke something.
The machine was very crowded, and most causes were only read. This lists what is still open. [Changed tests](changed-tests.md#with-format-8) has their verdicts on the tests.

## Wrong answers

Those that they showed are fixed. Matched sets were not checked: two scans of 12 diseases with hundreds of levels were too slow to finish.

A later tester, also a model, tried the last statistical fixes and showed six more. All are fixed, the last two being [added covariates](bugs/added-covariate-lost-true-hits.md#three-covariates-that-it-missed) and [wild values](bugs/wild-values-without-peers.md).

## Failures and waits

| What | Cause |
|---|---|
| Hundreds of large writes at once use up a client's memory | [Writes have no turns](bounded-calls.md#left) |

## Unexplained runs

- `job-too-big` failed once at a load of over 200: its first job had not ended in 60 s. On that crowded machine it later took 43 and 58 s.
- `worker-without-workers` stalled three writes for 11 s of 10, on seven cores at such a load. It then passed twice on fifteen, which is no pass of that run.
