# What became of the review of release `0058348`

A reading of the release listed what to simplify. A model that had written none of the code then held each finding against the code as it is.
The last section says how much it read.

## Code

| Finding | What was done, or why not |
|---|---|
| Map output was copied six times and sorted twice, with two spill formats | **Done.** `shuffle` owns a record from `emit` to the reducer, and sorts it once, at its home ([the design](shuffle-at-homes.md)). A combiner still needs a sort in the map |
| Relays, third copies, wide mode and the push pause never fired at the real size | **Done.** All four are deleted |
| 19 of 32 classes in `scheduler/core` formed a cycle through `Job` | **In part.** `Job`, `Briefings`, `Recorder` and `Reports` are in no cycle now. By a search of the sources for class names, 11 of 41 still are: tasks, attempts, stages and workers point at each other, and at what they consult |
| Reuse was 2,000 lines in seven modules, under five words | **In part.** It has one way of writing, the shuffle's own, and its home is `shuffle/kept`. Packs and follow-ups are gone. *Kept*, *cell* and *form* stay, since they name three things. The scheduler still chooses and the runner still adopts, and it is no smaller |
| `wire` held disk code | **Done.** `KeptFile` and `Prefetch` are deleted. `Syncs`, `Trees` and `WorkerFolder` are the module `folders` |
| Names with several meanings, or that need translating | **In part.** Ward and heir went with the old shuffle. `Workshop`, `Office`, `Reign` and `Steward` are `ReconcileContext`, `Leadership`, `LeaderProof` and `AdmissionDriver`. A `Site` is now only a VCF's, and a `Chunk` only the cache's. There are still two of `Piece`. Of the surveys, a restore's is `Relocate`, an import's is `Deal`, and only `KeptSurvey` keeps the word. Some 50 simple names, such as `Roster` and `Batch`, still occur in two packages. Ids are still plain numbers: typing them would touch most files, and protobuf hands them over untyped |
| `bin/roost` and `Jvm` built different command lines | **Done.** `Jvm` starts `bin/roost`, and each role has one file of options |
| A clock that ignores its own pauses was written five times, and five commands each built a `MetaClient` | **Done,** but `meta recover` still builds its own client, with a shorter patience |
| `consensus/raft` replaces four parts of Ratis | **All four stay.** With Ratis's behaviour put back, [a test fails for each](ratis-integration.md#which-of-these-are-needed). Stock Ratis itself can't run these tests, as they go over our transport |

## Tests

| Finding | What was done, or why not |
|---|---|
| `bin/test` never made real processes spill | **Done.** `ReuseTest` gives workers 1 MiB for the shuffle, and the fault runner gives them 4 or 64 |
| The simulation had a shuffle of its own | **In part.** The real `PullPlan` and `Selection` run under it. Logs, runs and streams are still models |
| The scheduler's tests have a second simulator | **It stays.** It was removed once, and [came back](changed-tests.md): it catches a defect at its first seed that the simulation misses in 150. It has since found [a real one](ready-reduces.md). Only it models the speed of disks, for `BalanceTest`. The price is a second set of fake workers to change with the protocol |
| `two-attempts` and `two-copies` had no verdict | **Done.** [Both are caught](fault-runner.md) |
| `Ratis.diskStalled` had no test | **Done.** `StalledLogTest.aLeaderWhoseDiskStallsCommitsNothingAndStepsDown` |

## Benchmarks and docs

| Finding | What was done, or why not |
|---|---|
| `bench/` was 16 programs with defaults of their own | **Done.** `bench/run` has scenarios, the product's defaults and JSON results. The decoder and the peers keep their own entry points |
| Six performance pages read as a lab book | **Done.** There is one, and the runs are in `bench/results` |
| The shuffle's page covered other topics, and the glossary lacked half of its words | **Done.** Runners have their own page, one size is assumed, and [the glossary](../docs/architecture.md#words) has the words that several pages use |
| The journal had no index, and no threshold named its entry | **Done** for the index. A measured threshold names its entry, or else its package does. Many time-outs and queue lengths were never measured, and no entry explains them |
| `critical-path.md` gives its first gains only together | **Not done.** The shuffle that they were measured on is gone |

## What else the reading found

| Found | Change | Test |
|---|---|---|
| `import` with a misspelt `--exclude` copied the withdrawn batch, and only then exited 1 | It fails before it copies. The price: a batch that has left the source must leave the list too | `DailyUseTest` |
| `scan --exclude batch7` matched no file, since a glob must match a whole path. The batch was scanned, and nothing was said | A folder's bare name is refused. A glob that matches nothing is still accepted, so that `*.bcf` can stand in a nightly script | `DailyUseTest` |
| `import` compared only the size of a file that had come by `put`, and a corrected call keeps the size | It follows the rule of `put --resume`, so one comparison serves both | `ImportTest` |
| A new local cluster's `client.conf`, with its secret, and `cluster.json` were never synced | They are | None |
| `cluster stop` killed after 3 s, while a worker may need 30 to save its kept shuffles | It waits 35 s, and kills a paused node at once | Run once with a paused worker: 1.8 s |
| A test of the write pipeline raced one time-out of 30 s against another, and lost under load | Its writer listens while it sends, as a real one does | |
| `Pipeline` listed its eleven components in each of seven methods | Once | |

A search of the class files for methods, fields and protobuf fields that nothing uses found five methods and one field, which are gone. A search for repeated lines listed 488 pairs.
All but eight were alike in shape only, mostly options and messages.

Three defaults were looked at and left:

- **A file that was purged comes back with the next `import`,** if it is still in the source and not excluded. Remembering purged paths would keep the names of withdrawn
  donors' files, and removing and importing again is also how a changed file is replaced.
- **`RoostOutputStream.close` saves what was written,** also when an exception led to it. A stream can't see that, and programs of the release count on `close`.
- **`Pipeline.keep` trusts its version.** Adding all of a job's arguments to it would make the scan decode again for each new phenotype.

## What was read

Whole: the docs, `cli`, `s3`, `web`, `stream`, `examples`, `consensus` but for its storage, the names, jobs, trash and owners of `meta`, and the runner's tasks and adoption.
In part: the write pipeline, the pacing of loads, the planner's memory, and the shuffle's homes, sources, merge and kept output. The scheduler's core, the store's repair and the scan were only searched. In owners, pins and the trash,
which had had no independent reading, no defect was found.

Jars and a Java client that were built against the release ran unchanged: the examples, and the two programs of its docs. No flag, JSON field or metric of the release is gone.
Eight separately started nodes of the release, all on loopback, were stopped and started on the new archive. Their files read back the same, and a new scan passed `roost verify`.
