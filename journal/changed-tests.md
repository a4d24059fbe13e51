# Tests that were changed

**Problem.** A fault test that fails can be made to pass by changing the test. So every change to an existing test or checker between the
tag `baseline` and the last build was read by someone who wrote neither the test nor the code. The questions were whether the test was
wrong, and whether its replacement is as strict.

| Commit | Change | Verdict |
|---|---|---|
| b2e32fb | The scheduler's `RandomFaultsTest` was removed in favour of the simulation | **Strictness was lost.** The test was right. It caught "keep a finisher's result after a part is taken back" at seed 0, and the simulation misses that defect in 150 seeds. It also demanded a replaced finisher, and that no given-up result returns. It is restored unchanged. It passes, and with that defect planted again it fails at seed 3 |
| d33b387 | That defect's patch left `simulation/defects` | A missed defect left the set, which [the journal](simulation.md) admits. The restored test covers it |
| d33b387 | `GroupPlannerTest`: a worker that is asked back now expects one mend, not none | The old assertion demanded the bug: trusting a leftover copy. It still demands that nothing is deleted |
| 55bfa1f | The simulation's finisher must have seen each part's attempt, not only its sum | Stricter. Parts are now taken by position, but the names are still compared first |
| 8b20bb7 | `TreeTest` no longer expects writes at the blamed worker | The test was wrong: a client avoids that worker by design, at times before its first turn. The bytes and all other workers are checked as before, and a new test demands every worker without faults |
| aaa5418 | A flipped bit keeps its file's time. Damaged files are read 32 at a time | The fault changed after it had failed a run, and the fix (fc0b68b) depends on that. Still right, since rot leaves the time alone. What is no longer demanded: that a job survive another program's writes to staged references. The reads fail on the same errors, and never had a time limit |
| d31cb76, fb0e461, eaad6ab | Four more power cuts; kept files are damaged and must go; the audit stops early without a service | Stricter, or the same |
| bc5a01d, 31e27f8, b2e32fb | The simulation's models follow two fixes, and lose more replies | The models call the production code. No check or limit changed |
| e42d221 | The scale run's files shrank from 13 MB to 2 MB | A measurement, not a check. The manual gives the size |
| 45916a4 | `TaskAgentTest` waits for a launch before it breaks the session | A race in the test. The assertions are the same |
| fb0e461 | `PublicDataTest` renames `END=` in its input | The scan refuses gVCF blocks, and that refusal moved into the reader. The same counts are compared, on slightly altered files |
| 3317388, 620cc84, a62c683, 4260744, 69aca01 and others | New wording, rules or signatures | No limit, timing or seed changed |

The checker (`faults/src/main/java/roost/faults/check`) and its time limits have not changed since their first commit, but for added rules for imports.

## After 422ed2b

The later changes were read in the same way, tests that were new and then changed included.

| Commit | Change | Verdict |
|---|---|---|
| 10c9c07 | `SecurityTest` fuzzes with half as many requests, which the commit does not mention | **Strictness was lost**, and is restored. The whole set passes |
| Before its first commit | `RebalancingTest` allowed workers to end 10% off their share, and a tenth more moves | **Too loose**: the manual says 5%. It now demands 5% or one group, and no moves beyond the newcomers' but two, or one for each overfull worker. The two bounds that [had failed](rebalancing.md) were guesses, and stay as corrected |
| 765f3c0, d2c1508 | `BudgetTest`: without a limit, repair is paced for longer after a job's last byte | It follows a new rule. But the job that must not wait behind repair moved 0 bytes, and now moves 1 MiB. The rule itself [starved repair](io-scheduler.md#light-jobs) |
| The simulation's operator | Only 40% of seeds rebalance, and `trust-half-copied-blocks` was caught in 2 of 150 seeds, against 12 in [the journal](simulation.md) | Nothing was lost. Of 450 seeds, 8 catch it now, 10 with the operator switched off, and 7 at 422ed2b. The 12 is older than that. At 2%, 150 seeds could miss it, so it now gets 600 |
| Before its first commit | `SecurityTest` no longer demands that a job can't write to the launcher | The dropped line was never committed, so it could not be read. The manual promises the jars, the JDK and `/etc`, and the jars and `/etc` are checked. A checkout under `/tmp` does leave its launcher writable, as the manual's table implies |
| 150de7a | `ShuffleTest`: maps out of order are no longer an error. `TestWorker.read`, and so `PullTest`, puts slices in map order itself | As strict. The order moved to the reducer's sort, where 15,000 shuffled maps and a new case in `ExternalSorterTest` demand it. A slice that comes twice or broken up still fails. The flipped-byte loop grew with the record |
| b56eb48 | `LossTest` bounds the bytes that tell of 20 losses, not the number of messages | A new design. Stricter on delay, 0.5 s for 20 s, and the same final lists. Nothing bounds the number of messages now |
| 1d8ab1d, 132e4f4 | `KeptServiceTest`'s bound went from 8% to 9%, and then to no writes at all while a job runs | Each followed the product's rule, and the last is exact |
| f850290, 9afd8d0 | `LivenessTest` expects lists of lost groups and blocks | Stricter |
| 7c2b3e6 | The consensus tests run with `Tls.OFF` | They had no TLS before. The fault runner's members each have an address of their own, so there Raft runs over TLS |
| 35dc92d | `ChangingAClusterTest` restarts a member and a worker together | As strict. Both refusals are now read from one answer |
| 06a3e3d | `SecurityTest` shows a bad credential's refusal on a call, since connecting no longer presents one | As strict |
| 5be6671 | `FailoverTest`'s earlier attempts carry their plan's fingerprint | As strict. It comes from a real launch, and a new case demands that another plan's are refused |
| Others | `FolderClaimTest`'s four cases moved to `DiskSetTest`. New signatures. The fault runner gained four faults, and credentials | No limit, timing or seed changed |

## Read for wrong answers

Nothing that gives a wrong answer or loses data was found in these, by reading alone.

| Change | Why it holds | What remains |
|---|---|---|
| Reuse | Each cell goes to the one split that holds its middle. A cell is used only if its form, extents and checksum match, and is kept only if no read failed | A run of files drops an imported file's time from its record, so a file that leaves or joins a run is decoded again |
| Repeated small writes | Each try has its own block range, and only the first to be synced is committed | The losers run on after the close |
| Import | A name is created once, and a file fails in place of its end if it changed | Its commits were not fenced by the job, so a paused task could save files after a cancel. They are now |
| Parallel planner | Stretches depend on the pinned tree alone, and are dealt in walk order on one thread. The threads' number and timing decide nothing | |

## After 0058348

The shuffle, the tables and the statistics were rebuilt, so 122 files of tests and of the fault runner changed or went. Someone who wrote none of
them read the changes to assertions, limits and models, and set the names of the deleted cases against those of the new ones. The bodies of the new tests
of tables and statistics, and the changes to the test harnesses of the scan and the scheduler, were not read.

| Change | Verdict |
|---|---|
| The old shuffle's tests went with it: `PullTest`, `PushTest`, `RelayTest`, `SeekTest`, `PieceStoreTest`, `ExternalSorterTest`, `KeptServiceTest` and others | **Strictness was lost**, where a subject outlived its class. A pull that breaks off or brings bad bytes, the return of a job's memory, and a record one byte too long are tested again in `ShuffleLimitsTest`, and all held. No test replaces the bound on seeks, or kept output giving way on a full disk. A job's end had ended a waiting reader; without that test, a frozen reader kept a home's memory for good. That is fixed and tested |
| `BalanceTest`: a home's death reran no map, and now reruns 15 to 25. A worker that is no home still costs none | Looser by design: the second copy is now a log at the source. The night's time gained a bound |
| `LossTest`: no backup for 2.9 s, not 3.9 | Looser. A reduce no longer waits for lost maps, and the silent worker is given up at 3 s |
| `ReuseTest`: two copies, then "at least two" once mirrors came. A refused file's earlier records may be kept until it is purged | Follows the design. Nothing bounds the copies from above there, but `ShuffleTest` bounds the bytes written. Reuse must now be whole and immediate, and parts are compared one by one: stricter |
| `ReuseTest`'s death, new and then changed: mended by the next night, then within three minutes of nights | Follows the rule that a map mends a sixteenth a night |
| `RepairPaceTest`: a floor of 5 MiB/s became 1, within 20% as before | The class now paces uplinks only. `DiskTurnsTest` has the disks' cases, and `UplinkTest` all of `BudgetTest`'s |
| `CohortTest` lost the checker's refusals; `SupervisorTest` blames a runner's failed start on the runner. Neither was declared | The first moved to `ScanCheckerTest`. The second follows a new rule, which `JobCourseTest` tests |
| `FileRulesTest`, `GenotypeRulesTest`, `PublicDataTest`: 0-byte files, dosages of 2.01, ALT `.` with an end, and `LEN` | The specification changed, and each new rule has a case. `PublicDataTest` alters its input once more, as for `END=` |
| `PlannerTest`, `SampleTest`, `PlacementTest`, `DiskSetTest`, `RepliesTest`, `SecurityTest`, `ModuleStructureTest`; `rm --purge` for `rm` | New defaults, formats, methods and modules. As strict |
| `StalledLogTest`, `HungDiskTest`, `DiskDemandTest`, `ParserFuzzTest`, `RandomFaultsTest`, the simulation | As strict or stricter. The simulation's kept jobs are never fickle, since their attempts are not compared |
| The fault runner: bounds on stalls, failed writes and reruns | Stricter. One new bound was raised after it had failed a run: damage to every worker's kept files may rerun 200% of the maps, not 100%. The release had no such bound. `spoil-kept` starts counting only after its own scan |
| `full-uplinks`, new and then changed: queues of up to 300 ms, not 500, and 10% loss | Its check that the queues overflow had failed at 447 ms, so the test was wrong. Harder in loss, but delays over 300 ms are no longer tried |
| `job-too-big`, new and then changed: 400 MiB free, not 150, after it had failed | **The first form found a real weakness**: a job with a small share of full disks held them for 10 minutes. That rule was shortened, and the second form, which failed too, was met by a fix. The first form passes since then too, and is the one that runs |
| The shuffle's `TestCluster` runs without TLS | So that a relay can spoil bytes that only the shuffle's checksums guard. Loopback used none before |

## After the third check

A model that wrote none of these read them. The changes to `TrashKeeperTest` and to faults are its own. Another model accepted those up to the wait of 35 s.

| Change | Verdict |
|---|---|
| `ReuseTest`: full reuse of 1,300 outputs with as many maps, and seven eighths with the default | Looser by design, since a map that would adopt over 40 outputs decodes some again. The bytes are still compared. The list of guarantees lacked that exception, and now has it |
| `ReuseTest` removes an empty kept file | As strict. There was no byte to flip, and the test had crashed |
| `StoredClusterTest`: an analyst may remove only what formats 1 and 2 stored | As strict. Format 3 has owners, and the refusal is demanded of all three |
| `SpaceTest`: the job that "holds a little" holds a hundredth, not three | As strict. The wait now falls with the share, and the old input must fail sooner in a new case. `job-too-big` is unchanged |
| `PlacementTest`: a head's second round may take its eight groups in another order | Looser by design. No group may repeat within four turns. `OpenBlocks` takes a repeat to mean that it has them all, so a head may keep blocks open in fewer than eight. That affects only balance |
| The scheduler's `KeptShuffleTest`, `FakeWorker`, `FakeShuffle`, `JobJudge`; `RecordsTest`, `ShuffleEndsTest` | They follow parts that are cut after the maps. The same keys are demanded, later. A reduce must now have the logged parts. `RandomFaultsTest` had failed at seed 174, and the product was fixed |
| `PipelineTest`'s stalled member: the writer listens while it sends, and asks for no sync | As strict. Two limits of 30 s raced in the test |
| `TableTextTest`, `DailyUseTest`, `DiskDemandTest`, `PieceTest`, the client's `FakeMeta` | New rules: a note became an error, nothing is copied, 10 s of quiet, two readers, and receipts that count for a whole command. As strict or stricter |
| `TrashKeeperTest`: a removal from the future is no longer purged at once | The test demanded the bug. It still demands that later removals are not held back |
| `two-disks` waits for its workers before no write may fail | Changed after it had failed. The test was wrong: it restarts all six at once. It now demands a whole cluster within the 60 s that it had for a first write |
| `long-queues`, new and then changed: a queue must pass 300 ms, and need not overflow | Changed after it had failed at 897 ms. The delay is its subject, and is now measured. `full-uplinks` keeps its check |
| `job-too-big` waits 35 s before it fills the disks | Changed after it had failed. Space that an earlier fault had purged came back meanwhile, so the job had twice the stated room. The job, the room and the 60 s are the same |
| `job-too-big` gives the leader 5 s to hear of returned space | Changed after it had failed. No write could fail from the instant at which the disks had room, which no report is quick enough for. **Those seconds are no longer covered** |
| `flip-blocks` and `spoil-kept` may rerun 100% of the maps again, and `spoil-kept` counts its own scan | Stricter |
| The shuffle's `TestJob` adopts the newest output, after `KeptShuffleTest` had failed about one case in 15 | As strict. The stand-in was wrong: `Adoption` prefers the newest, and it took any. No assertion changed |

## An unsteady test of kept runs
| Test | Why it failed | Change |
|---|---|---|
| `KeptShuffleTest.soAreThoseOfNightsThatEachAddAThirdOfARun` failed a whole `bin/test` | Its eight nights came so fast that the merge between jobs seldom ran. The limit of eight runs for a reducer did the merging, and left seven runs, or eight in 4 of 40 tries. It demanded under eight | Four nights, which stay below that limit, and under six runs. Only the merge between jobs can meet that |

It also showed a weakness that is left: the merge between jobs looks only at the runs after the last large one, so small runs before that stay until a reducer's limit or a purge merges them.

In 60 tries of the new form, one failed after its assertion had passed: a stopped worker's sweeper was still writing while JUnit removed the folder. That class no longer fails on a leftover folder.
A model that had not written the change found it stricter: it fails with that merge switched off or on its earlier rule, and the old form passed on the earlier rule.

## Changes that came with the fixes in bugs/
Each was read, not run, by a model that had not written it, unless noted.

| Test | Verdict |
|---|---|
| `LostChangesTest`, `MetaNodeTest`, `AdmissionTest`, `TableTextTest`, `LinearRowsTest` | Stricter |
| `DailyUseTest` (`*.bcf` must match a file), `GenotypeRulesTest` (`C,<*>` with a far END is a block), `VariantIdentityTest` (`AT .` turns no indel round) | Stricter |
| `ScanExclusionTest` (`*.bcf` must match a file), `GroupingTest` (the expected failure on `3.450` went, as a stated limit) | As strict |
| `LogisticOracle` (no terms for certain samples) | Right |
| `TableTextTest` (its four refusals of summary rows went) | Weaker. [They are back](bugs/summary-row-hides-ids.md), for rows without genotypes, as `refusesASummaryRowUnlessItHasGenotypes` |
| That restored form; `RowsWithoutGenotypesTest` (labels that are refused again gave way to others); `VariantIdentityTest` (`AT .` with `PR` [stays apart](bugs/indel-turned-on-a-guess.md) from `A>AT`, where it had to join) | [Checked later](#a-third-check) |
| `DiskSetTest`, `OwnersModelTest`, `StalledLogTest`, `GenotypeRulesTest`, `ShortNumbersTest`, `BadFilesTest`, `ChoosingTest`, `IdMemoryTest` | As strict for the new rules |
| `SameBytesTest`, `CaseControlJudge` | Weaker, and then [made strict again](bugs/weakened-statistics-tests.md) |
| `PlacementTest.repeatedOutagesDoNotPileUpGroups` | Weaker: rapid flapping was no longer covered. [Restored](#a-second-check) |
| `TrashKeeperTest` | Expiry may be three minutes late. Its cases of wall clocks went with the wall clock |
| `LogOptionsTest` | Weaker: its old cases bypassed the queue before the file. [Restored](#a-second-check) |
| `ImportTest.itResumesAfterACancel...` and the fault runner's `ImportUser`: their wait for a first file allows for a target that [isn't made yet](bugs/import-leaves-empty-target.md) | As strict. Only the wait changed |
| `SecurityTest`'s two cases of a task's credential now use that of a real job, and demand the reason of each refusal. The shuffle's `TestJob` names its job in a search, and one case of `KeptShuffleTest` tells the source of restarted workers' new addresses, as a scheduler does | Stricter, and as strict |

## Changes that came with the fixes for space
A model that did not write the changes read them. It found `job-too-big` stricter, `TrashKeeperTest` right for the new design, and `AttemptTest` looser.

| Test | Change |
|---|---|
| `AttemptTest.aFullDiskIsALackOfSpaceWhoeverMeetsIt` | It demanded [a bug](bugs/full-tmp-empties-trash.md): that a write to `/dev/full` counts against a roomy work disk. `anotherDisksWordsCostATryThoughTheWorkFolderIsInUse` demands the opposite. The exact count of bytes moved to `aFullLocalDiskIsALackOfSpace` |
| `AttemptTest.theRoomThatATaskOutgrewCountsAsItsOwnThoughItHasTidiedUp` | Its disk must now have been seen low. It has taken in the known bug `soDoesOneThatHasRemovedItsFiles`, on the same condition |
| `job-too-big` | The 5 s for the leader to hear of returned space are gone: no write may fail from the instant at which the disks have room. [The system was fixed](bugs/refused-on-old-figures.md) |
| `TrashKeeperTest.spaceIsShortWhereAShuffleFindsNoRoom`, a known bug | It demanded a shortage whenever a sixteenth is free, which would purge for any job that runs then. It now demands one for a stuck job, of an exact size, and none otherwise |

## A second check
A model that did not write the change read every line that these tests have lost or changed since `939f4c9`. The restored and tightened forms are its own.

| Test | Verdict |
|---|---|
| `LogOptionsTest` | **Strictness was lost.** Its old cases are back as they were. One failed, since a burst lost records on a sound disk, and [the product was fixed](bugs/leader-with-hung-disk.md) |
| `PlacementTest.repeatedOutagesDoNotPileUpGroups` | **Strictness was lost.** The old form failed, and [the product was fixed](bugs/flapping-piles-up-groups.md). Both forms now run, for 12 outages instead of six, with the same bound. A write that the flapping worker refuses goes to its rack mate, as a client's would |
| The scheduler's `FakeAttempt` | **Looser.** A finisher read its notes as it ended, so one that outlived a replaced part went unseen. It now reads them at its launch |
| `SeveralDisksTest.noBlockIsStartedWhereADiskHasGone` | The bare mount point had given way to one with a leftover identity. Both now run |
| `ModuleStructureTest` | The new `testing` module could use any other. It may now use none |
| `simulation/defects` | Two patches no longer applied. They do again, and `bin/test` checks that |
| `JobCourseTest`, `GatherTest` | Stricter: a finisher must wait until the parts are logged. The refusal of 48 MiB of notes went with that limit, and `TotalsTest` demands that 70 MiB get their finisher |
| `PlannerTest` | As strict. An empty input had no sample task, and must now have exactly one without splits, for the job's check |
| `OperatorTest` | Stricter. Its old cases are unchanged. The case of a contradicted member covers fewer, as many and more starts than the lost history had, and the others must go on. Two recoveries without a shared folder wait for the operator by a new rule, and `HistoryTest` replaces `DivergenceTest` |
| The simulations' other fixtures | Stricter: kept jobs may be fickle, writes stay open, workers restart in loops, and a commit counts on no dead machine. No limit or seed changed |
| `CaseControlRowsTest`, `LogisticOracle` | Stricter on P, BETA and SE. The oracle seeks Firth's peak from four starts, not two |
| The shuffle's `KeptShuffleTest` | Stricter: a leftover folder fails it again |
| `JobsTest`, `JobHistoryTest`, `LivenessTest`, `RelocationTest`, `AdoptionTest`, `ShuffleEndsTest`, `SchedulerHostTest`, the scheduler's `KeptShuffleTest` and `SpaceTest`, `FullDiskTest`, `JobLogTest`, `StreamJobTest`, `CompressionTest`, `SecurityTest`, `DiskFileTest`, `DetourTest`, `TaskAgentTest`, `SupervisorTest`, `StagingCacheTest`, `RunnerProcessesTest`, and the other fakes | New signatures and added cases. As strict |

## Changes that came with runners' own folders
A model that did not write the changes read all but `DrainTest`'s. `SecurityTest` is stricter. `TaskAgentTest`'s moved case was weaker, and [is restored](#a-third-check).
`StreamJobTest` lost the three cases that only the [undone aliases](bugs/stream-pipelines.md) passed, of which one is an expected failure again.

| Test | Change |
|---|---|
| `SecurityTest` | The known bug of a writable `tasks` folder is now a test that nothing written there arrives, and the daemon holds a socket, not a pipe in `/tmp`. `TaskAgentTest`'s case of a task's leftovers moved there and to `RunnerProcessesTest` |
| `AttemptTest.aFullDiskThatIsNotTheWorkersCostsATry` and a row of `aCommandThatFailsBesideAFullDiskLacksSpace` | With 50 MiB free they demanded [the bug](bugs/other-disk-empties-trash.md). That now costs a try, and 2 MiB is a lack of space |
| `DrainTest`'s case of lost changes | It now covers a silent worker too |
| `SecurityTest`'s case of temporary folders | It also demands one file in each of two folders, and that they go with the job |
| `StreamJobTest` | The expected failure on a sleeping background process went, since the manual has always said that it is killed |

## Changes that came with standbys
A model that did not write the changes read them. The first is as strict. The second is stricter, but no longer leaves a recovered cluster without a resume.

| Test | Change |
|---|---|
| `RepairTest.aSilentHolderThatMayHaveTheOnlyGoodCopyStays` | It demanded unchanged holders. It now demands that the holder stays in the manifest, serves when it returns, and leaves only once the others are whole |
| The fault `recover` | It also runs `meta resume`, as the manual now asks |

## Changes that came with starts that were cut short
[Checked later](#a-third-check).

| Test | Change |
|---|---|
| `HistoryTest` | Three rows stood for a rival by a start with one entry, which holds no change. They now have two entries and the same fates. New rows cover one entry |

## Changes that came with the table's room
[Checked later](#a-third-check).

| Test | Change |
|---|---|
| `RowChoiceTest.whatWouldNotFitIsRefusedByTheCheck` | Its heap of 256 KiB is now refused sooner, while the table is read. It asserts that, and then the two refusals that it had, with 100 phenotypes for 30 in 1,200 KiB |

## A third check
A model that did not write the changes read them. The restored forms are its own, and each passes, and was seen to fail on a planted defect.

| Test | Verdict |
|---|---|
| `HistoryTest` | As strict. The three old rows demanded a bug, and remain with their new fates. Taking two entries for one fails seven rows |
| `DrainTest` | Stricter. Its new row fails without its fix |
| `AttemptTest` | The rows with 50 MiB demanded a bug. But **strictness was lost** with them: nothing held the line at an eighth of the disk. `aDiskThatGotItsRoomBackMustHaveRunLow` does, with the same 50 and 300 MiB |
| `TableTextTest` | **Slightly looser**: the four refusals no longer had to name the file. They do again |
| `RowsWithoutGenotypesTest` | Right for the new rule, but two of its three old labels ran through no scan. All three must now be refused by one |
| `VariantIdentityTest` | As strict. The row that went demanded a guess, and the same input must now give two exact rows |
| `TaskAgentTest`'s moved case | **Strictness was lost.** The second disk and the file in place of a folder are back, for a job's end in `GuestTest` and for a runner's in `RunnerProcessesTest` |

Some tests had never been seen to fail. Each part of their fixes was undone in a copy.

| Undone | Result |
|---|---|
| A task names only its own job, also in a command; a job's end reaches metadata nodes, workers and streams; withdrawn owners; a runner's own role; one analyst in a runner; the names of Roost's own jobs | `SecurityTest` or `TaskGateTest` fails for each |
| Only a runner's own credential opens its session | **No test failed.** `RunnerProcessesTest.onlyARunnersOwnCredentialOpensItsSession` now does |
| A hung probe counts; a member starts its probes | `DiskPulseTest` and `SickMemberTest` fail |
| A failed probe is forgotten after a good one | **No test failed.** `DiskPulseTest.aFailedProbeCountsUntilOneSucceeds` now does |
| The command leaves an import's target to the workers | `ImportTest` fails |
| The map makes the target if there is nothing to copy | No test fails, since the walk hands out such a folder itself. That call matters only if listing the source fails |

Every line that a test has lost or changed since `643883c7` was read too.

| Test | Verdict |
|---|---|
| `RowChoiceTest` | As strict. The old heap is still refused, and both old refusals are still demanded |
| `RunnerPoolTest`, `SecurityTest`, `StreamJobTest`, `VariantIdentityTest` | Stricter: known bugs became tests, and rows were added |
| `ThrottleTest`, `ChunkCacheTest`, `LargeTableTest`, the scan's fixtures | New signatures. As strict |

## Changes that came with witnesses of commits
A model that did not write the changes read them, and ran none. The first is as strict: the new case asks the same of real processes. The second follows the product's rules.
`SickMemberTest` and `AdmissionTest` are stricter. `DrainTest`, `FullDiskTest` and the simulation's `Leader` have new signatures. The store's `TestCluster` now runs with `Tls.OFF`.

| Test | Change |
|---|---|
| `IdsTest.theLossOfACommitSinceTheWorkersLastReportShows` | Removed. This known bug's test asked for a loss to show from a report that is the same as after any election. `LostChangesTest.theLossOfOnlyTheLastCommitShowsThoughAllWorkersDiedAtOnce` asks it of real processes |
| `TestCluster` of `meta` | Its workers copy from standbys too, as real ones do, and its leader is told when a resume is due |

## Changes that came with judging row numbers by their heading
[Checked later](#a-fourth-check).

| Test | Change |
|---|---|
| `ChoiceTest`: `anyOtherColumnNamedXIsACovariate`, `rowNumbersAreKnownAfterTheIdsToo`, `rowNumbersMayStartAgainWhereTablesWereJoined`, and two rows of `aSummaryRowMakesNoCovariateOfIdsOrRowNumbers` | They demanded the deleted guesses. Their successors demand an error where those columns were fitted or dropped, and that a blank in a row of means changes nothing |
| `CovariatesTest.takesCovariatesFromASecondTableByTheirIds` | Its covariate `X` is now `C` |

## A fourth check
A model that did not write the changes read those from `e35eb148` to `63b80d99`, and those of `adc87f28` and `e235f28f`. It ran none.

| Test | Verdict |
|---|---|
| `ChoiceTest` | Right for the new rule. The old cases demanded guesses from values, which [fitted row numbers](bugs/row-numbers-as-covariate.md). The new ones demand an error, and that the column is fitted once it is named. The heading `row` has no case now |
| `CovariatesTest` | As strict. Only the column's name changed |
| `StreamJobTest`, since `e35eb148` | Stricter: four known bugs became tests, and no case went |
| `StreamJobTest` and `PlainBashTest`, in `adc87f28` | **Looser, with reason.** The [parser](bugs/stream-pipelines.md) changed sound commands, and its tests went with it, which left the module as in `643883c7`. The second try brought back most, some reworded |
| What did not come back | The expected failure of a sourced background pipeline, though that is still a known issue. Failures in `set -e; cat <(...)`, the input of a pipeline in `$((...))`, and a few sound commands. Two cases went with their behaviour: replaced traps, which the manual forbids, and a `kill` that is handed on |
| `RandomCommand`, as it came back | **Looser than the first try's, for failures.** Only three plain commands stand beside the failure, to avoid the known issues. No failure stands in a here-document's `$(...)` any more, though the manual names no such gap. Sound commands have more forms |
| `GroupPlannerTest`, `RepairSlotsTest` | Stricter: they also demand a mend's trusted end, and a refusal when no slot is free |
| `TrashKeeperTest`, in `e235f28f` | One case was added |
| `SpaceTest`, `MetaNodeTest`, `SkippedFilesTest`, `RunnerPoolTest`, `FileCommandsTest`, `ChangingAClusterTest`, `LostChangesTest` and the fakes | Shared helpers, new names and added cases. As strict: no limit or seed changed, and the shared `await` keeps its three minutes |
| `StreamJobTest`, a `$(...)` in a tested `[ ]` | `[ -z "$(seq 3 \| false)" ]` was expected to succeed, which was the known issue. It must now fail, and the sound case has `grep x` |
| `StreamJobTest`, two sound cases with `: & wait` after `eval` | Bash could crash in them by chance, which the manual allows. They now start no job. The one with `USR1` still fails 10 of 10 runs with the traps from before `6bf9b127`, and the other still has the trap removed |
| `StreamJobTest.waitFindsAJobThatHasEnded` | No longer an expected failure. Its loop is bounded, and an expected failure beside a pipeline was added |

A model that did not write the changes read those from `63b80d99` to `daa6a200`. Nothing that existed at `63b80d99` is looser.

| Test | Verdict |
|---|---|
| The two cases with `: & wait` above | **Looser.** The originals are back as an expected failure, beside the new ones |
| The `[ ]` case, `waitFindsAJobThatHasEnded`, `ImporterTest`, `SkippedFilesTest`, `ChoiceTest` | Stricter |
| `MountTableTest` | Right: its last row fails on the old code. The old input is back, with the opposite demand |
| `SpaceTest`, split by subject; `JoiningWorkerTest`, `GroupStateTest`, `LostPeersTest`, `BufferPoolTest`, `WatchedCommandTest` and the fakes | As strict |

A second such model read the same changes. `ImporterTest.norByAHardLinkToAnExcludedLink` now names its second problem, as that one asked.
It also counted `waitFindsAJobThatHasEnded` as looser for having lost its busy loop. The loop stays out, since plain bash's `wait -n` can itself miss a quick job by chance.

Models that did not write the changes read those from `534f5ecd` to `c4a55b06`.

| Test | Verdict |
|---|---|
| `SpaceTest`, `OtherToolsTest`, `SameBytesTest`, `TiersTest`, `LogisticOracle`, `RandomDesignsTest`, `RandomFaultsTest`, `LotTest`, `AdoptionTest`, `CellKeysTest`, `KeptMapTaskTest` | As strict or stricter. The replay test of `RandomFaultsTest` now runs only with priorities |
| The scheduler's `KeptShuffleTest` | Its assertion on homes moved to `SuccessionTest`, for follow-ups that run no maps |
| `OwnersModelTest`, `PurgeTest` | **Looser at format 5.** The first skips restores and purges that it expects to be refused, and three cases of the second run only at format 4 |
| The fault runner, in `af4d1f10` | Loosens no check that worked. But reruns of a job with 0 maps go unchecked, and a fault meant for the commit may strike before any map exists |
| `RowChoiceTest`, `PiecesTest`, and `RightsTest` in `32fb1ca6` | Read later: equivalent, as strict, and stricter |

## After `8651db88`

Models that did not write the changes read them.

| Test | Verdict |
|---|---|
| `OwnersModelTest`, `PurgeTest` | Strict again at format 5 |
| `SlowRecoveryTest`, `S3WritesTest`, `ScaleRun` | Stricter |
| `RightsTest`, `TaskAgentTest`, `s3/checks.py`, `RandomDesign`, and the fixtures `TestLog`, `TestGroup` and `MemoryJob` | As strict |
| `TiersTest.check` | The same assertions, but it prints rows only when they differ |
| The shuffle's `TestJob`, and the simulation | The same assertions. Homes ask for the list of outputs less often, so that path is met less |
| `SuccessionTest.begin` | **Slightly looser:** every case has one more tick |
| `SpaceTest`, `AbsentRoomTest`, `AttemptTest`, `FullDiskTest`, the caches' tests, `TrashKeeperTest`, `BufferPoolTest`, `SchedulerHostTest`, and the eight that followed `Trust` | As strict |
| `RoomierWorkerTest`, `FullHomeTest`, `JoiningWorkerTest`, `DiskWatchTest` | **Looser.** The first allows 10 s for 1. The second lost its cases of a second home and an unmeasured one. The third has one refusal for two. The last one's temporary folder on another disk has no successor |
| `SpaceScenario`, the scheduler's `Script` and `Simulation`, and the fault runner's helpers | Not yet read by another |
| `SecurityTest`, which failed until it counted `take_snapshot` among an analyst's commands; the simulation's `Mapping`, whose made-up digests collided at seed 851 | Both right |
| `KeptShuffleTest.damagedMissingAndSwappedFilesChangeNoRecord`, changed after it had failed once | The test was wrong, by reading: a chore can find a log's damage between its two nights, and that log's files are then rightly mapped again. It now allows that once for each file of a damaged log, and still demands every record and a night without maps. **Looser than it need be:** it also excuses files that have another sound copy |

## After `cec8ffb0`

Models that did not write the changes read them.

| Test | Verdict |
|---|---|
| `ColdStartTest`, `ConnectorTest`, `StrainTest`, `SuccessionTest`, `LossRun`, the system's `FitTest`, `ModuleStructureTest` | Stricter |
| `IdsTest`, `CatalogueTest`, `RebalancingTest`, `FullDiskTest`, `TierSweepTest`, the fixtures, and the tests that only gained cases, moved or followed a new name | As strict |
| The scheduler's `Script` and `Simulation`, and the fault runner's helpers, since `8651db88` | As strict. No limit changed |
| `SpaceScenario` | It has no assertions, but tells the scheduler more than before |
| `KeptShuffleTest.damagedMissingAndSwappedFilesChangeNoRecord` | **Mixed,** by two readers. A file may be mapped late only if its mirror is harmed too. But any barred mirror waives that, and a harmed `state` or a moved log now also excuses a late map |
| The fault runner's `Stage.recordReruns` | **Looser** for jobs in stages as first written, since ended stages diluted the share of reruns. Another model then made it judge each stage by its own maps, which nobody else has read |

## The loosened tests of full disks

| Test | What it has again |
|---|---|
| `FullHomeTest` | A partition that fills a second home is not passed on, and its job fails within the same 20 s. A worker that returns unmeasured gets partitions |
| `JoiningWorkerTest` | Two refusals before the worker comes, in a new case where that worker is expected. The case with one refusal and an unexpected worker stays |
| `RoomierWorkerTest` | The verdict comes within 1 s of a refusal, and not before. **That is the roomiest worker's second refusal, 5 s after its first.** The old test demanded it at the first, which would fail a job whose tasks met there once |
| `BookkeeperTest` | `DiskWatchTest`'s other disk that is seen full, and the 50 and 300 thousandths of `aDiskThatGotItsRoomBackMustHaveRunLow` |

## After `3ae707c4`

An independent reader (a model) read every change to an existing test up to `06565e27`, and ran nothing.

| Test | Verdict |
|---|---|
| `PowerFaults`, in `cold-start` and `cold-start-from-one-log` | **Looser.** Four nodes need no longer start by themselves, since [that promise went](no-start-of-four.md). The checker of losses is unchanged, and `meta resume` has `--anyway` only where a worker is dead |
| `ColdStartTest`, `TestNotaries` | The cases of the start of four went with it, and `OperatorTest` still checks a diverged member. **Looser** for what remains for upgrades: nothing checks that three nodes without their notaries show no entry, refuse proposals and name those workers. The only check of the index that `onMajority` reports went too. Both are back, in `threeWithoutTheirNotariesApplyNothingUntilAFourthHasIt` and `afterThatThreeNeedNoWorker`. The first one's leader is not yet a voter, so its refusal proves less than before |
| `OwnersModelTest` | The same cases, at formats 4 and 5. The new `RightsModelTest` has the rights of format 6, but **no model checks that format's totals and freed bytes** |
| `CatalogueTest.aPurgedFilesNameGoesThoughNoJobComes` | **Looser in time.** As an expected failure it demanded that the name go at once. It now passes by waiting a day, which is the documented limit |
| `AccessTest`, after a restore | It follows the new rule that shares rest until the resume. But its `--anyway` would pass over absent workers and missing blocks |
| `PiecesTest` | A harder job, but **slightly looser:** its listing ignores every `note-` file, and nothing checks their number or bytes |
| `WitnessesTest` | It now checks each answer. **Slightly looser:** unwitnessed saves were counted exactly, and `LostChangesTest` asks only for more than 0. `MetaNodeTest.noChangeIsAcknowledgedWithoutAWitness` now has an exact count |
| `presigned`, in `s3/writes.py` | Loosened in `97b56cfc`, and as strict again |
| `LogisticOracle` | Rightly changed: haploid calls move U in steps of 2. It copies the product's rule and threshold, so it is no independent check of those |
| `OtherFormatsTest` | Its expected failure demanded the refusal of a sound file, and `SampleFilesTest` replaces it. Extra lines beside few variants still pass |
| `DrainTest`, `AttemptTest`, `GeneRulesTest`, `GeneStatisticsTest`, `MetaNodeTest`, `PlainBashTest`, `UploadsTest`, `RealCluster` | Changed with good reason, and as strict for the new rules |
| `PanelChoiceTest`, `HostsTest` | Went with their code |
| `AdmissionTest`, `IdsTest`, `LivenessTest`, `PanelSearchTest`, `SnapshotsTest`, `TiersTest`, `TierCheck`, `UnsoundCohortsTest`, and the four tests of full disks above | Stricter |
| The fault runner's `Cluster`, the simulation, `RaceSearchTest`, `CaseControlJudge`, and the tests that only gained cases or followed a signature | As strict. `ReleasedProof` is the old rule unchanged. A burden has no Z, so the judge holds its tails only to P, BETA and SE |

It also read these earlier changes.

| Test | Verdict |
|---|---|
| `KeptShuffleTest.damagedMissingAndSwappedFilesChangeNoRecord` | **Still looser:** one worker's barred mirrors excuse a late map of any file whose source was harmed. Every record is still demanded |
| `aDiskThatGotItsRoomBackMustHaveRunLow` | Both of its cases are now in `BookkeeperTest` |
| The fault runner's `Reruns` | The mend is right. **Still looser:** reruns of a stage with 0 maps pass, and a fault meant for the commit may strike before any map exists |
| From `88ea96df` to `534f5ecd`: `CaseControlJudge`, `LogisticOracle`, `VariantIdentityTest` | They followed new rules. The judge's tolerances are the documented ones, and the cases of indels have successors in `PlinkBatchesTest` |
| In that range: `SameBytesTest`, `DrainTest`, `RelocationTest`, `SecurityTest`, and the simulation's `Oracle` and `JobJudge` | As strict or stricter |
| `JobLogTest`, `OutputTest`, `RandomCommand`, `WatchedCommandTest` | The first one's four cases moved, going by their names. The others went with their design |
| The testers' scripts `large-pairs-kill-workers`, `large-records.sh`, `trash-starves-shuffle.py` and `poison-entry.sh` | The added `set -eo pipefail` and share leave their triggers whole. **The last three can pass with a failed job,** whatever it failed of. Their earlier texts were not compared |

Not read: the new test files but for `SampleFilesTest`, `ReleasedProof` and the outline of `RightsModelTest`; the bodies of those successors; and the other files that changed from `88ea96df` to `534f5ecd`.

## Made stricter again

Their author wrote this, and nobody else has read them.

| Test | Change |
|---|---|
| `PiecesTest` | It demands one `note-` file for each piece, with its bytes, and no other entry |
| `KeptShuffleTest.damagedMissingAndSwappedFilesChangeNoRecord` | Mirrors are barred only for the maps that a home has reported, as the scheduler does it. Only those maps' files are excused |

## After `06565e27`

An independent reader (a model) read the changes, and ran nothing.

| Test | Verdict |
|---|---|
| The fault runner's uploads: `Names`, `Op`, `Checker` | They follow the rule that a purge ends uploads. A purge of an absent name passes only where an upload may be open. Stricter: `NoSuchUpload` was an uncertain answer, and now needs a purge. The requests and the random draws are the same |
| The same, in `S3Session` and `Progress` | **Looser in time.** One limit on stalls covered a whole upload. Its opening and its completion now each get that limit, so it may stall twice as long. One that is opening as a fault begins need not be completed before the fault ends. A failure of either half still counts |
| The fault runner's `Reruns` | Stricter: a rerun in a stage with 0 maps now fails a demand of 0%. **Still slightly looser:** any number of them counts as 100%, which the other three demands allow |
| The fault runner's `Stage` | As strict again. The moment of a commit needs a finished map or reduce |
| The simulation and its planted defects | No file changed. **Looser in effect:** [1,000 seeds miss](simulation.md) `adopt-a-reduce-of-an-earlier-gatherer`. A scripted case in `GatherTest` stands in |
| `bin/test`, `testing` | Stricter: two more faults, with all clients. `KnownBug` works as before |
| `FitTest` | Every case survived the split. **Looser** afterwards: of `refusesChangedColumnsHoweverManyRowsAreGone`, the cases with 7/16 and 1/16 of the rows passed, and are now a known bug. [The reason is privacy](bugs/model-held-peoples-values.md). `GroupSumsTest` has those shares of 80,000 samples, not of 780 |
| `KeptShuffleTest.refusedAttemptsLeaveTheDisksBeforeTheReduces` | **Looser, and its mark of a known bug went.** It had 40 finished and refused attempts, whose records had to be gone once the homes were ready. Its successor has one unfinished attempt, empties the homes itself, and waits up to a minute. It does check every record now. The scheduler's new case orders the emptying only for maps that lack room |
| `CohortSpellingsTest` | **Slightly looser:** with `--condition`, the tables had to be equal. Any number may now differ by one in its sixth digit, also for the 30 old seeds. It gained three seeds |
| `PlinkBatchesTest` | Two cases follow the new rule for regions, but **slightly looser:** their input gained evidence. The half-flipped batch has 19 of 39 SNPs flipped, not 2 of 5. The region without evidence has two far SNPs, not one. Neither old input is run, even as format 5 |
| `MemoryJob` | **Slightly looser:** its regions now run as `RegionScanJob`. Until an upgrade is finished they run as `ScanJob`, for which these tests keep only one refusal and one known bug |
| `EntryWorkTest`, `ReplaceTest` | They follow the rule that an empty file goes to the trash. **Slightly looser:** at format 6, two replacements no longer share one entry. `EntryWorkTest` accepts any refusal of that entry |
| `AccessTest`, `PrivacyTest` | Every case survived, in `AuditTest` and `UpgradedRightsTest`. `AtticBillsTest` replaces the known bug of the owner's quota, and is stricter |
| The marks removed in `CompressionTest`, `KeyWalkTest`, `SpaceTest`, `BookkeeperTest` and `PlinkBatchesTest` | Each keeps its old case and limit, and gained another. `KeyWalkTest` counts the new walk of a subtree as one call |
| `PiecesTest`, `AccessTest` after a restore, `CatalogueTest`, `PowerFaults` | The first two are as strict again. The last two are **still looser,** as above: the wait of a day and the start of four did not change |
| `KeptShuffleTest.damagedMissingAndSwappedFilesChangeNoRecord` | Mended. Only the maps that a home has reported are excused. The test takes that report on trust |
| `WitnessesTest` | As strict again, through the exact count in `MetaNodeTest` |
| `ColdStartTest` | The lost checks are back. **Still slightly looser:** the refusal comes from a leader that is not yet a voter. All cases now start from 100 writes, not 10. `afterThatThreeNeedNoWorker` may be unsteady: it demands an exact index and has no retry, so one election fails it |
| `OwnersModelTest` | The old seeds stay, and format 6's totals and freed bytes are checked now. **Still looser** at that format: any refusal of a possible guest's move, removal, purge or restore passes. That is left to `RightsModelTest` |
| `RollingUpgradeTest` | Stricter. It may be unsteady: "older Roost: r1w1" and "2 would stay" are asked once, under load, and a second node that seems silent or hung can change them |
| `IdMemoryTest`, `SnapshotsTest`, `ConnectorTest`, `PlainBashTest`, `ReuseTest`, `AcknowledgedCopiesTest`, `WriteTest` | Changed with good reason, and as strict for the new rules |
| `DrainTest`, `IdsTest`, `LostDiskTest`, `SickWorkersTest`, `UnsoundCohortsTest`, and the tests that only gained cases or followed a signature | As strict or stricter |

Not read: `PurgeMarksTest`, `TicketsTest`, `FailureLineTest`, `OldDesign`, the new cases of `ModelNamesTest`, and most changes to the product. The last commit read is `0008afd3`.

## After `0008afd3`

An independent reader (a model) read every change to an existing test or to `faults`, up to `fbf2f2a1`. It gave the checker 16 short made-up records, and ran no fault.

| Test | Verdict |
|---|---|
| The fault runner's `ABORT` | Stricter. An abort must succeed for an open upload and find no other, an aborted upload no longer excuses a purge of an absent name, and the limit on stalls applies. A failed abort is repeated within the same limit as before. An upload whose opening was never answered is still aborted without a record |
| Its `CREATE` | Rightly new, since Hadoop now makes the folder first. The requests and the random draws are the same. But **looser:** "not found" from a create was always a violation. It is now an uncertain `FAILED`, which passes though nobody removed the folder, is no failed write to `Progress`, and can excuse that folder's return at any later time |
| Its `CLOSE` | As strict for lost, early and overwritten files. "Not found" passes only if the folder has gone since the create, which is the documented rule. **The other half of that rule is not checked:** a close that succeeds after its folder's purge passes |
| Both, in `Progress` | **Looser in time,** as for uploads: each half gets the whole limit on stalls, and a file that is being created as a fault begins need not be closed before it ends. Slightly stricter: a Hadoop write no longer counts as the write that must succeed |
| `CheckerTest` | Unchanged, so it has no case of these three operations |
| `Disk.remount` | As strict. Unsynced data is dropped before the new wait, so as much is lost. Nodes may start about 10 s later for each disk. If the wait runs out, it mounts without a word, and the old false failure can return |
| `SpaceTest`'s case of a small newer job | **Looser.** The hopeless job had to fail within 15 s, and the small one to keep its output. Now the small one must give way, and the other has 180 s. That follows [a fix that was undone](bugs/hopeless-job-beside-a-small-one.md), and it still rules out the wait of 15 minutes. It allows a minute more than the documented two, and would pass if the job got no try at all |
| `CompressionTest`, `ChangedTableTest`, `UnsoundCohortsTest` | Stricter: each only gained a case. The first one's asks only for some lines, not for the right ones |

## After `fbf2f2a1`

An independent reader (a model) read the changes up to `6d781dfa`, and ran nothing.

| Test | Verdict |
|---|---|
| `RightsModelTest` | It follows the rule that a move out of a share closes a snapshot, and a closed one must now be refused, not only unseen. But **looser:** once one entry has left, nothing checks which of the snapshot's other files can be read, or that the moved one can't. Snapshots are no longer reached by a walk from the root. Both are left to fixed cases |
| `ConfinementTest` | **Looser, as documented:** the limit on threads was at most 4,096, and is now exactly 36,864 for 64 slots, or the machine's own if that is lower. On such a machine it passes if Roost sets no limit. The new case of a neighbour runs only as root |
| `PrivacyTest` | Both removed marks gave way to stricter cases. A moved file's snapshot must now be refused, not empty. The restore's case hands over the revocations itself, so only `AccessTest` shows that they arrive. The known bug of purges looks only at the backup, so it would not notice a fix of that kind |
| `EntryWorkTest` | As strict again: two replacements share one entry at format 6 |
| `PurgeMarksTest` | Stricter. The old cases stay, and now give the purged file's size. None of its cases shows that a file of another size stays out of the unchanged folder, which the old ones implied |
| `PlinkBatchesTest` | Stricter. The two lost inputs are back, and format 5 must refuse them. Otherwise they need only match the whole scan, whether that joins or refuses |
| `HadoopSession` | As strict again: "not found" from a create is a violation. No test forces that race |
| `CheckerTest` | Stricter: it gained `ABORT`, `CREATE` and `CLOSE`. A close that succeeds after its folder's removal is **still not checked.** Its records are made up, so it would not notice `HadoopSession` excusing the error again |
| The marks removed in `ConnectorTest`, `SpreadingTest` and `ImporterTest` | Each keeps its old case and limit. `SpreadingTest` also demands an objection in every second until the cluster is healthy. `ConnectorTest`'s new known bug would also take a failed S3 call for the bug, but the case beside it would then fail |
| `SpaceTest`, the scheduler's `KeptShuffleTest` | Every case survived with its limits, there or in `StoppedOutputTest`, `KeptHomesTest` and `KeptMapsTest`. One known bug has a new name and the same body. The case of a small newer job is **still looser,** as above |
| `KeyWalkTest`, `ChangedTableTest`, `MemoryJob`, `JobWaitTest`, the shuffle's `KeptShuffleTest`, and the test clusters | They follow a new rule or share their set-up, and are as strict or stricter |
| `AccessTest`, `S3WritesTest` | Stricter, with two weak additions. The first never looks whether the file that it purges after a restore is gone. The second's race passes if every request gets a 503 |
| `ReplaceTest`, `OperatorTest`, `ReplicationTest`, `AuditTest`, the archive's check, and the tests that only gained cases | Stricter |
| `StarvationTest`, `KeptBesideFullDisksTest` (both new) | The first could fail only under heavy load: each newcomer has one try of 30 s against a spinning process. The second gives a sweep a fixed 2 s, so under load it can pass without testing the wait |

Nobody else has read the later change to [`StalledElectionTest`](bugs/stalled-election-leads.md).

## Since `b78623a4`

An independent reader (a model) read the changes to existing tests between `b78623a4` and `5e48e41f`, and ran nothing. It had a few minutes. It read the fault, simulation, `verify`, oracle and `bin/test` changes closely, and many small edits only as changed lines. The deleted notary suites were judged by their subject alone.

`roost verify` is much looser than the specification requires. Four other tests lost something smaller. No fault was dropped, and the simulation lost no check.

| Test | What changed | Verdict |
|---|---|---|
| `roost verify`, linear rows | A row that says `SKEWED` may have any P between Student's and 4/T². One such row makes that bound decide which rows `--max-p` may omit | **Too loose.** At T = 10, P = 0.04 passes. At 5e-8, no hit under T = 8,900 is missed. Nothing checks that the trait is skewed. Judge the residuals in the checker, and bound P by a tail of its own |
| `ChangedTableTest`, lost rows | Six sound tables had to be accepted. Each may now be refused | **Too loose.** Refusing is allowed only where the model can't check, but refusing all six passes this test. State the outcome of each |
| `LogisticOracle`, `RandomDesignsTest` | The oracle has a fifth start for Firth's peaks, and a new rule for even dosages. Linear rows use Student's P | Student's P is justified, and `SkewedRowsTest` covers the default. The saddlepoint's 50-digit value was asserted then, and [is no longer](#the-second-reading). **Firth's is only in a comment:** assert it |
| `LargeFamiliesTest`, siblings | BETA within 0.1 of the truth became within 7% of the scan without a model, on other random draws | **A changed limit on a failing test.** The comparison is sensible and has a control. Add the true effect again, as a mean over seeds |
| `UnevenCallsTest`, now `GeneKitsTest` | Rows must be tested, unbiased and null at 0.001. Batches of 8 became batches of 5 | Stricter, and demanded. **But 8 is the smallest size that is not pooled:** keep that case too |
| `bin/test`, `bin/faults` | Steps run side by side, without Surefire | As strict: the same 18 faults, run with all clients, linters, install and check of the defects. A class that doesn't run fails. On large machines the faults get 10 cores |
| Simulation, planted defects | A new check of three copies; paths and names follow the code | Stricter. A new actor draws random numbers, so a seed gives another history. That each defect is still caught was not shown here |
| `ShuffleTest` | A holder closes before the new homes are set up | Sound: the fault now always comes before they can pull |
| `AcknowledgedCopiesTest`, `ConnectorTest`, `StoredClusterTest`, `ModuleStructureTest` | More cases | As strict or stricter |
| `StuckJobTrashTest` | The known bug's case now has a small trash | Fair to the rule that each purge can help. It doesn't show that a large trash outlasts an endless task |
| Notary suites, `ColdStartTest`, format 5 cases of drains, IDs, rights, tickets and regions | Deleted | They go with format 5. One also showed that a drained worker stays drained through the upgrade, which deserves a case |
| S3's dates; gene dosages; untestable phenotypes; column names; shared records; shifted indels; `PROVISIONAL_REF` | New expected results | Demanded by the corrected rules, or by the bugs listed |
| The `relatives` check | One factor is allowed on BETA and SE, and must undo the shrinkage within 8% | Accepted. `models.md` demands it, and the other limits stay. The stand-in is exempt from the new gate |
| `new-batch-renames-a-sets-variants` | Said to reject a right fix | True by reading. It wants P of two batches within 0.1% of one batch's, even in its control. Replace it: give the expected scan the same two batches with matching IDs, and keep every column and limit |

**Since then.** `verify` now lets a SKEWED P be at most the square root of Student's, which is a judgement that suits the generator's normal noise. It still doesn't check that the trait is skewed. Firth's peak is asserted.
`ChangedTableTest` states each outcome, but **is not mended**: a current model must now refuse all six tables. The siblings' true effect and batches of 8 have no new case. The drained worker's upgrade has one again.

## With dividing pieces

Listed by their author, and checked in [the second reading](#the-second-reading).

| Test | Change | Why |
|---|---|---|
| `TrialTest`'s path that carries only greetings | It holds the node's answers, not all that callers send | The old path could not be told from the busy node of the known bug beside it, which now passes |
| `LoggedFieldsTest` | It skips an enum's values that are marked for a later format | `FormatGate` refuses those |
| `MemoryJob` | A plan with several maps also divides each piece | Every scan test that compares plans now checks mending |

## With stand-ins, outages, new kernels and retries

Listed by their authors, and checked in [the second reading](#the-second-reading).

| Test | Change | Why |
|---|---|---|
| The fault runner's rival job | A submission that joined its rival counts as having changed nothing, and fails unless the output is there | Both now succeed with one job. Two different jobs for one output are left to `RetriesTest` and the simulation |
| The simulation's oracle and user | The oracle knows that a running job holds its output. A fifth of the moves aim at an output | Only a move can still take a job's path. The seeds give other histories |
| `JobsTest`, `JobCommandsTest` and two model tests | Jobs that run at once have their own outputs, or none. The race became a retry, and a file that takes the path | The same |
| The system's `FitTest` | Looks for the output as soon as the worker is killed, and not once its processes are seen to be gone | The quicker fit had ended by then, once |
| `AuditTest` | Also asks for several files at once | A task may now do so. For a while it compared only the distinct entries, which was looser |
| `PublicDataTest` | The marker trait is scanned with `--student-p` | Its residuals are not normal, and PLINK gives Student's P. It had been failing wherever the public files were present |
| `AwaitedBlocksTest`, `GroupStateTest` | They test stand-ins | The early swap is deleted |
| The simulation's check of deletions | It exempts a stand-in that no leader has counted yet | Such a copy is no promise. At first it exempted every stand-in during an election, which was looser |
| `BackupTest`, workers that miss the resume | It waits for `status` to exit 0, and also checks who holds the file | It failed once: standbys showed as catching up for a second after they left |
| `RepairTest` | A vanished rack gets its minute | Demanded |
| `TiersTest`, `MergedFileTest` | They forbid rows that need doubles, and no longer extra exact fits | Exact fits replaced most of the tier on all samples. **Looser** |
| The known bug that a hit takes three passes | Removed. `ExactFitsTest` allows five | **Looser** |
| `LogisticOracle` enumerates up to 10 carriers, and has a smooth saddlepoint | It follows [the new rule](bugs/few-expected-cases.md), and allows either method within 2% of its edge | Both methods are nearer the exact chance |
| Some of 120 dosage rows take the second tier, and agree with the full fits | Over ten tails of each tier do, from 60 rows each | The first tier now settles all of those rows |
| `CoresTest`: a killed reducer's work has stopped before it returns | `PassesTest`: it returns at once, and the work stops when its pass's last reducer is killed | Pieces now [share a pass](shared-passes.md), and cores write to no task's output |
| A client outside the cluster spreads its files | Each head gets exactly a megabyte | Small files now stay on one head |

The new faults are not in CI. `slow-home` fails, and `flap-rack` has not passed. On a machine with a load of 130, `destroy` and `lose-disk` each missed a time limit once.
`MountTest` opens its exit files at the start, since a mount once ended while its folder was being deleted.

## The second reading

A model that wrote none of the changes read those from `b78623a4` to `ee7fc432`, and ran nothing. It read the net diff of every changed, moved or deleted file of the tests, `faults`, `simulation`, `testing`, `bin/test`, `bin/faults` and `roost verify`: 6,400 lines.
For tests that were added and then changed, it read each hunk that removes an assertion or a number: 1,100 lines.
It did not read the bodies of new tests and cases, the deleted notary suites, most of `testing/checks`, binary fixtures, edits made only in merges, or the product but for spot checks.

No fault, fault limit or count of seeds was dropped or eased, and the faults' checker is unchanged. It found 17 looser places, most of them unlisted.

### Still looser

| Test | What it no longer catches | Why it stays |
|---|---|---|
| `SimulationTest`, an emptied worker (1a9c5a90) | The limit for three copies went from 120 to 200 simulated seconds, in a commit that doesn't say so | 120 never held: the repair took 158 s both in the commit that wrote the test and in that one. It now takes 137 s, and the limit is 150 |
| `RandomDesignsTest`, vague haploid dosages (663ea5b5) | A 50-digit value became any P from 0.0117 to 0.0185. `LogisticOracle` copies the product's new rule, so only `DosageTailsTest` is independent of it | **Held to the recorded 0.0159 within 1%, it fails: P is now 0.0146.** That is nearer the exact 0.0117, but has no independent value |
| `ChangedTableTest`, lost rows (15cb34b3) | The outcomes were inverted with no change to the product. A current model must refuse all six sound tables, and only an old one accepts any | No case has a cohort so large that a current model must accept a large loss that follows a column |
| `DrainTest` (5a269d87) | That a new leader doesn't wait anew for a drained and stopped worker, and that such workers are no part of the majority that it must hear | **The first fails when restored:** after 18 s of silence, a failover and 6 s more, the worker is still listed, with a delay of 20 s. The second was not restored |
| `GeneKitsTest`, diseases (2dc526a5) | log10 P within 0.01 became 0.01 and 0.2% | A disease's variance allows for each batch's intercept, and that of the scan with a covariate does not |
| `GeneKitsTest`, `GeneStatisticsTest` (81ebbb64) | A linear row may say `SKEWED` where no second scan is compared. The plain-matrix oracle runs only with `--student-p` | The true gene's carriers skew the phenotype, and the oracle has no correction for that |
| `TiersTest`, `MergedFileTest` (0ec37230) | Half of the rows may take an exact pass over all samples, where only hits could | It concerns speed alone. No bound from a measured count was added |
| `TiersTest`, `ExactFitsTest` (0f152498, 40491dd7) | Three passes for a hit became five on average | Three was a known bug's goal, and never passed |
| `roost verify` (f7ffde35) | It refitted the best quarter of the rows, and now takes hits evenly by rank. With the new `--model`, linear rows get 5e-4, not 2e-5 | Weak hits are checked too, and diseases' hits much more strictly. A model's predictions are rounded. The manual gives both figures |

### As strict again

| Test | What was lost | Mend |
|---|---|---|
| `CrowdTest` (05291339) | A new test took its name, and overwrote both cases of a full lobby | They are `LobbyTest` |
| `FirstStepTest` (259ed1f3) | 60% of its rows | 3 designs, 40 variants and 24,000 samples again |
| `GeneKitsTest` (2dc526a5, 81ebbb64) | The wider bound held for linear rows too, and any row could say `SKEWED` | Linear rows get 0.01. A disease's NOTE is `.`, and a compared row's is that of the wanted scan |
| `OtherFormatsTest`, `NamesOfVariantsTest` (988de79f) | They stripped `PROVISIONAL_REF` | Each format's value is demanded |
| `AuditTest` (38829044) | Reads that are logged too often | The exact list |
| `PredictionListTest` (7d4fd256) | The round trip through a job's arguments | Restored, for a model's list too |
| `RepairTest` (9bd51125) | That data is repaired if most racks stay away | The old victims are a second case |
| `DrainTest` (5a269d87) | A drained and stopped worker that is still on record | It holds up no upgrade from format 6 to 7, and after 10 s of silence makes no death an outage or a mass silence. Tried with 6 s, the death did pass for an outage: [that rule](outages-and-maintenance.md) counts all who fall silent within 10 s, drained or not |
| The simulation's `Durability` (72dfc329) | Without a leader, every stand-in could delete | It remembers the copies that a leader has counted, as of each entry and fault |
| `testing/slow-tests.txt` (458a25e9) | A path had dots, so the quick set may have run a slow test | Slashes |

### Unlisted, but not looser

| Test | Change |
|---|---|
| The shuffle's `TestJob` (117c0e37) | It names no source while a map runs again, as the scheduler does. No case forces a list to arrive between a rerun's commit and its naming |
| The simulation's `RarePath` and `Nemesis` (994fd977) | Surviving on a stand-in alone is demanded, with a fault that aims at it |
| The simulation's `Leader` (9bd51125) | It confirms its leadership before it asks afresh, as the product does |
| `LongReducesTest` (1fde9913) | The cut-off went from 10 to 500 times the ideal, and the asserted times stay |
| `ModelIndelPairsTest` (9d5c000d) | A known bug that asked for the right calls now asks for a refusal |
| `GeneStatisticsTest`, `CohortSpellingsTest` (69b6469a, 2dc526a5) | Genes are compared on one batch, or with the batch as a covariate, which follows the new adjustment |
| `ReuseTest`, `CodingsTest` (b2d754fe, 4f2d7ed6) | The first follows the rule for shared records, and the second is stricter |

## Tests and backups

`BucketImportTest` failed once in CI, and was right: [a backup changed an import's report](bugs/import-counts-too-few.md). It is unchanged.
To find others of its kind, the tests of jobs on real clusters ran once with a scheduler that backs up every attempt after 20 ms, once another of its phase has ended. None failed.

| Test | Change |
|---|---|
| `EachTest.aResumeRunsOnlyWhatIsMissingOrHasChanged` | It lists the distinct runs. The manual lets a run happen twice, and a backup would have failed the test. It demands the same runs, and no others, but would pass if each happened twice |
| `DrainTest` | The case that failed when restored is a known bug now. The worker shows as drained, holds nothing up, and goes after one delay, which a new case demands. The case of the majority was of format 5 |
| The shuffle's `KeptShuffleTest`, a follow-up on a dead home | Its bound of a hundredth was empty, since no byte crossed racks. `aFollowUpMovesLittleOfADeadHomesPartition` demands from one byte to a hundredth |
| `GeneKitsTest` | The known bug of pooled kits must now pass for a linear trait, in more designs. It stays one for a disease |

Two models that wrote none of these read them, but for the last form of `GeneKitsTest`, and one read the mends above. They found `EachTest` slightly looser, and the rest as strict or stricter. `RaceSearchTest` and `PanelSearchTest` went with the notaries, in 5a269d87.

## With format 8

Each reader was a model that had written none of these, and read them without running them.

| Test | Change | The reader's verdict |
|---|---|---|
| `RelocationTest` | It let a former member delete a block that had one copy. It now demands that the block is kept | Stricter |
| `BackupTest`, two cases | They waited for a second resume, and now demand that the file is read without one | **Looser:** one no longer demands that the late workers become the holders |
| `MetaNodeTest`, `meta.TestCluster` | Fake workers keep reporting, and stand-ins fetch by the real manifest | As strict |
| The simulation | More faults and one more check, so its seeds give other runs | Only skimmed |
| The fault runner's audit | `locate` names stand-ins, so it also waits for them to leave | Not read |
| `RotationsTest`, `PurgeMarksTest`, `TurnoverTest`, `MadeUpCluster` | They follow the fixes, or demanded the bug | As strict or stricter |
| `ReuseTest.nothingStaysOfAnInputThatIsPurgedWhole` | It raced with earlier tests' mirrors, and now looks only at its own shuffle | **Slightly looser:** a copy under a new folder's name would pass |
| `BucketImportTest`, `S3WritesTest`, `MadeUpBucket` | The first demanded that a broken link turn `--delete` off, and the second's known bug passes | As strict, but one file's bytes are no longer compared |
| `ChangedTableTest`, `NewSamplesTest`, `ScanCheckerTest`, `CodingsTest` | They follow a longer file of weights, a computed range of P, and the sex on X | As strict or stricter |
| `GeneKitsTest.soAreThoseWithPredictions`, `CohortSpellingsTest` | The first no longer has predictions that SITE explains. The second compares a gene's statistics with plain files of the same batches | **Slightly looser,** with reason |
| `AccuracySweepTest` | It passes over rows in small levels, which the plain formulas no longer give | **Looser:** it skips from a shortfall of 1%, and the product changes rows only from 2% |
| `Reduction` | Its oracles hold the kernels without the conditional step | **Looser:** `SmallLevelsTest` covers that step only on plain designs |
| The specification's check `genes`, in a copy | A disease's SKAT is held to a tail that the check draws | **Looser:** 2% of the rows with gaps may miss by a deviate, and SKAT beyond 1e-8 is only bounded |
| `TableChoicesTest`, `ListedSamplesTest`, `BgenTest`, `LociTest` | They demand refusals where they demanded warnings | As strict or stricter |
| `AttemptTest`, `FileRulesTest` | New signatures, and the summary's last line | As strict |
| `LauncherTest` | A new signature | **Slightly looser:** one assertion no longer shows that the run was not cut short |
| `FileCommandsTest.catGivesOneResult…` | Its parts began at 10, so `cat` now rightly warned of a gap. They begin at 0 | Not read |
| `ModuleStructureTest` | `LeaderSearch`, which was cut out of `MetaClient`, is in its layer | Not read |
| `LoggedFieldsTest`, `StoredClusterTest`, `LocalDraftTest` | They gain format 7, and a disk without hard links | Not read |

## With the faster kernels

| Test | Change | A reader's verdict |
|---|---|---|
| `OvertakingTest` | It demanded that the first marker of a plain folder holds no rival back, which was the bug | Stricter |
| `MetaNodeTest.aLaterRevocationHidesNothing…` | Its made-up list has format 8, as a real worker's has | As strict |
| `ConfinementTest.aLostDiskIsHidden…` | Its shared disk is a real mount | Weaker: no case had a mounted disk that holds only Roost. A test of `holdsOnly` has been added since |
| `BucketImportTest.aLinkThatIsSwitched…` | New | Its half for `import` passes without the fix, so **the stored ctime of an earlier release's files has no test** |
| `AccuracySweepTest` | It passes over rows only from a shortfall of 2% again, the scan's own limit | Stricter. It takes the largest shortfall where the scan takes the mean |
| `ExactFitsTest.fit` | Floats now settle rows whose Firth's likelihood may have several peaks. A BETA that is not the doubles' must be a peak of the oracle, to the same accuracy | **Looser,** but the old one was wrong: the manual allows any peak |
| `SecurityTest.noLaterJobMeets…` | Its process no longer escaped, since a run's processes are now known by a limit. It drops that limit too, with the same assertions | As strict |
| `ModuleStructureTest` | `each` may use `throttle`, which has the calls of the C library, and lies below the client that it uses | Looser by that one edge |
| `PassesTest`, `MemoryJob`, `ListedSamplesTest` | They follow the new shares of a pass, the counters of time, and a signature | As strict |
| `CalibrationSweepTest`, `ModelSweepTest`, `GeneInvarianceTest` | **New cases were changed after they had failed.** The first no longer takes a group whose mean no term fits. The second holds inflation in sibships of 25 to a third of the plain scan's. The third's precondition went from 0.01 to 0.05 | Not read |

`StoredClusterTest` and `CohortSpellingsTest` failed when linear rows' sums moved to floats, by the sixth digit. They are unchanged: short lists went back to doubles.

## The third reading

A model that had changed none of these read them, and ran those that it mended.

| Test | Verdict |
|---|---|
| `Reduction` | **Strict again.** Its rows take the conditional step, as a scan's do. Only the random designs that the plain model's oracle judges leave it out, in `RandomDesignsTest` and `TiersTest.check`: with it, two designs of 100 samples rightly differ |
| `BackupTest`, workers that miss the resume | The old assertion is wrong now: the late workers come back as stand-ins, and need not become holders. **As strict again:** the file must end with exactly three holders, and be read after the other late workers are killed |
| `ReuseTest.nothingStays...` | **Strict again:** no kept file under any name may hold the purged variant |
| `LauncherTest` of `each` | **Strict again:** all four runs must not have been cut short |
| `BucketImportTest`, a folder | **Strict again:** all five files' bytes are compared |
| `LargeFamiliesTest` | **The true effect is back,** within the old 0.1, as the mean of eight draws |
| `HiddenWritersTest` (7a6cc3d7) | **Was looser:** it skipped whenever the product missed the writer. It now skips only on overlayfs |
| `writes.py` (7a6cc3d7) | As strict. Two copies begin together, so the workers are paused half as long. No assertion changed |
| `CohortSpellingsTest` | The old comparison is wrong now. A gap counts as what its own batch's calls predict, so one file and many batches must differ. Counts are still compared with the one file, and statistics to the same digits with plain files of the same batches |
| `GeneKitsTest.soAreThoseWithPredictions` | As strict. The reference's predictions lack a shift that its SITE covariate takes up exactly, so the fit and the bounds are the same. The tested scan's input is unchanged |
| `AccuracySweepTest` | The old one is wrong for rows in small levels, which follow the conditional test |
| `S3WritesTest`'s race, `AccessTest`'s purge | Already mended: the first needs a put and a delete that succeed, and the second looks for the file |

It did not read `ChangedTableTest`, `RandomDesignsTest`'s range, `SpaceTest`, the two models of rights, `EachTest`, `ConfinementTest` or the fault runner's limits.

## With the fixes at the limits

The reader was a model that had written none of these, and read them without running them.

| Test | Change | Verdict |
|---|---|---|
| `DrawnStudiesTest`, a batch that lacks an ancestry's variants | The known bug passes, with two more designs | **Not the same study.** `crossed` is now true, which shifts all later draws. The old draw has been put back, and passes |
| `DrawnStudiesTest`, a merged file | The known bug passes, with two more designs | As strict. The first design is the old one |
| `TinyBatchesTest` | The known bug passes. It gains a disease and a true hit | More cases, but **other draws,** and the true effect dilutes the batches' shift. The old case has been put back, and passes |
| `ModelSweepTest`, `WildGroupsTest` | Three known bugs pass | As strict, with the same seeds |
| `roost verify`, `BiobankTest` | A `SKEWED` P is bounded where the spread grows | Stricter there, and the old test demanded the gap. **Looser in two places:** a score of 0.8 for over 64 carriers that gather, which a right row showed, and no bound for few carriers that gather with all residuals over 5 SD, which follows the scan's new rule |
| `ExactFitsTest.fit` | The fit in doubles must be at a peak too | Stricter |
| `WhoIsWhoTest` | Batches have their own calls. `south P3` with `south P4` became two families. The known bug demands a refusal | As strict. The old `--keep` is now refused by design, and another test demands that. With both names listed, both runs must go |
| `InstalledProgramsTest` | A shipped `run.sh` that nothing names is now searched | The old one demanded the bug. The same is still demanded of a file that is no code |
| `ReservationsTest` | `noOtherJobLosesItsWork` and a known bug became three tests | The old two contradicted each other. Stricter: no other job ends, and the job fails in the end |
| `KeptMapsTest`, a short mirror | Four cases for two | The old one demanded the bug. The assertions are the same, but `b2` has half the bytes in the cases with a death, and a worker that had nothing still excuses a mirror if it dies during the job |
| `Reduction` | Checks only the covariates' memory, and takes the conditional step | Its rows are stricter. The refusal is tested in `ScanMemoryTest` |
| `RandomDesignsTest`, `TiersTest`, `SmallLevelsTest` | Follow that default | As strict. Each keeps its setting |
| `ImporterTest.beforeFormat8...` | A second file | As strict. An emptied source now fails by design |
| `NightScriptTest` | Demands exit code 1, and spells a folder oddly | Stricter |
| `GivingUpCopiesTest`, a cut-off holder | Holds copying back | As strict, with the same assertions |
| `HiddenWritersTest`, `LauncherTest`, `BackupTest`, `BucketImportTest`, `ReuseTest`, `MissingPartTest`, `ScanMemoryTest` | More assertions, or a narrower skip | Stricter |
| `RepairSlotsTest`, `TurnstileTest`, `ListingTurnsTest`, `PlacesTest`, `ScanCheckerTest`, `PassesTest`, `ResidentsTest`, `SuccessionTest`, `SlowWorkersTest`, the runner's tests | New signatures, or shared set-up | As strict |
| The client's `FakeMeta` and `FakeWorker`, the scheduler's simulation | A log index, plain connections, hooks, and pulls that take time | As strict. The hooks and the pulls are off unless a test asks |
| The fault runner | Three more faults | The older ones keep their limits, order and draws. The new ones end each round |
| The benchmark's bystander | Sizes are spread evenly, not drawn | Its checks are the same. Earlier figures are not comparable |

After that reading, `each`'s tracing was [taken out](bugs/each-blames-a-slow-helper.md). Its cases in `LauncherTest`, which no release had, became two expected failures, and three that needed a tracer are gone. Nobody else has read that.
