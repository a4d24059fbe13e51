# Which test shows each promise

[Guarantees](../docs/guarantees.md) states the promises for users. This entry sets each one, and the inner rules that it rests on, against the tests that show it.
Names in capitals are checks of [the fault runner](../docs/fault-runner.md), which makes them under each of its faults. Names with hyphens are its faults.
"Simulation" is [the seeded simulation](../docs/simulation.md).

## Promises

| Files | Shown by |
|---|---|
| Once a close is acknowledged, every reader gets exactly those bytes until the file is removed | `EXACT_BYTES`, `ONE_ORDER`; simulation |
| By then they are synced on three machines that are not known to be lost, in two racks if two are live, however long the write was open | `power-cut-losing-two`, `destroy-pair`, the runner's long writes; `PipelineTest`, `PlacementTest`, `LongWriteTest`, `StrandedWriteTest`; simulation |
| They survive the loss of any two machines with their disks, metadata nodes included | `destroy`, `empty-folder`, `old-folder`; simulation |
| They survive the outage of a rack with at most two metadata nodes, and a power cut everywhere | `kill-rack`, `partition-rack`, `power-cut` |
| Nothing overwrites a file, unless its writer asks to, which puts the old bytes in the trash. Otherwise, of two writers, one wins | `ONE_ORDER`, `ReplaceTest` |
| A commit names only bytes that its writer wrote, and that are synced | `MetaNodeTest`, `PipelineTest`, `WriteTest` |
| Nobody sees a file that is unclosed, abandoned or partly written | `EXACT_BYTES`, `NOTHING_CHANGED` |
| Only its owner, the owner of a folder above it or an admin removes, moves or cancels something, but for what has no owner, which only an admin purges. A removed tree comes back whole, or not at all | `OwnersModelTest`, `OwnersTest`, `DailyUseTest` |
| A removal stays in the trash for a day, unless it is purged or space is short | `TrashKeeperTest`, `DailyUseTest`; `later-nights` restores files between its faults |
| Names are linearizable, "not found" included. A listing is one snapshot. `mv` and `rm -r` are one step, and nothing outlasts a purge | `ONE_ORDER`; `NamespaceModelTest`, `PurgeTest` |
| A snapshot shows the same names and bytes until a purge takes some and marks it. Reading it needs the current right to its source | `SnapshotModelTest`, `SnapshotsTest`, `AccessTest` |
| `cat`, `export` and `scan --plot` read a folder's parts from one snapshot, or fail | `FileCommandsTest` |
| Exit code 5 means that nothing changed. After 6, the change happens once or never | `NOTHING_CHANGED`, `ONE_ORDER`; `RepliesTest`, `NothingChangedTest` |
| A damaged copy is never served, and is replaced. Without a good copy a read fails, and never ends early | `flip-blocks`; `ReconcileTest`, `ReadTest` |
| `put` and `import` save no file whose size or time shows a change while it was read. `import` stores each whole and once, and none once its job has ended | The runner's imports; `ImportTest`, `TreeTest` |
| `get` and `export` never overwrite, and leave no part of a file under its name. S3 keys without `--write` change nothing | `TreeTest`, `OtherToolsTest` |
| An S3 write appears whole or not at all, is checked against its checksums, and can be repeated. An unfinished upload's space comes back | `S3WritesTest`, `UploadsTest` |
| A client on a worker writes its first copy there, but for a tree, which `put` deals over all workers. It reads from that machine, or else through its rack | `WriteTest`, `ReadTest`, `FetchTest` |

| Jobs | Shown by |
|---|---|
| Output appears whole or not at all. Of two jobs with one output, one wins. A cancelled job leaves none | `JOB_OUTPUT`, `ONE_ORDER`, `NOTHING_CHANGED`; simulation |
| The same job on the same stored input gives the same bytes, part for part, whatever failed | `JOB_OUTPUT` of `scan`, `sums`, `copy` and `sort`; `kill-in-spill`, `flip-shuffle` |
| One attempt of each map feeds all reducers and the gatherer | `JOB_OUTPUT` of `keys`; `ShuffleTest`, `LossTest`, `GatherTest`, `RandomFaultsTest`; simulation |
| Every record reaches its reducer once, in an order that memory and timing don't change | `JOB_OUTPUT` of `sums`, `skew` and `night`; `ShuffleTest`, `RecordsTest` |
| A damaged slice, run or log is never served. A pull that breaks off goes on, and no map runs again for it | `flip-shuffle`; `ShuffleTest`, `ShuffleLimitsTest`, `ShuffleEndsTest` |
| A record crosses racks at most once on the way to its home, and is written twice, but for extra merges and mirrors. A death reruns only that worker's maps | `ShuffleTest`, `BalanceTest`; `PROGRESS` bounds the reruns |
| A job goes on, says what it waits for, or fails with the reason. While it waits, others get the slots and the space | `map-without-holders`, `job-too-big`, `long-stall`; `SpaceTest`, `FullHomeTest`, `AbsentRoomTest`, `JobCourseTest` |
| Machines' faults delay a job and never fail it, though a lack of space or runners that start on no worker can. It outlives its submitter, its scheduler and a restart of everything | `JOBS_SURVIVE`; `FailoverTest`; simulation |
| A job in stages commits once, and leaves no temporary files | `StagesTest`, `JobsTest`, `TemporaryPlannerTest` |
| A job of higher priority gets slots within seconds. Those that give way lose no try, and still end | `SharingTest`, `JobCommandsTest`, `RandomFaultsTest` |
| A job reads its input as it was at submission | `JOB_OUTPUT`, with the input removed; `JobsTest`; simulation |
| Maps run where their data is. Only a wait of six times its length, or holders that the job leaves out, send one to another rack | `BalanceTest`, the scheduler's `PlacementTest` |

| Later nights | Shown by |
|---|---|
| Parts and the summary are the same bytes with all, some, none or damaged kept output, after files were added, moved, removed or restored | `later-nights`, `spoil-kept`; `ReuseTest`, the shuffle's `KeptShuffleTest` |
| So are the counters and errors, after random changes, deaths and damage | `RandomNightsTest`; simulation |
| A job on unchanged input runs no map or gatherer, and one on changed input plans only the changes | `SuccessionTest`, `CatalogueTest` |
| So they are for a subset, for other parts, and for two scans at once | `later-nights`; `ReuseTest` |
| Only new files are decoded and moved, also at once and after a restart, if the kept shuffle suits the job. A map that has lost a second copy, or would adopt over 40 outputs, decodes up to a sixteenth of its input again | `ReuseTest`, the shuffle's `KeptShuffleTest` |
| After one death, the logs and the mirror stand in. After several, only those workers' files are decoded | The shuffle's `KeptShuffleTest` |
| Only an accepted attempt's output is kept, and all reducers and the gatherer read the same attempt | `KeptMapTaskTest`, `KeptMapsTest`, the shuffle's `KeptShuffleTest`; simulation |
| A purged file's records and notices leave every run, log and mirror, also on a worker that was down or returns with an old folder | `later-nights`; `ReuseTest`, the shuffle's `KeptShuffleTest` |

| The cluster | Shown by |
|---|---|
| Reads, writes and jobs go on while two machines or a rack are dead, paused, slow, cut off, full or hung, if three workers remain. While two racks are live, a write needs both room in two and a link between them | `PROGRESS` |
| Slow is not dead: full links cost no worker its standing, and no map its output, while a report gets through every 30 s | `full-uplinks`, `long-queues`; `PullPlanTest`, `FollowersTest`, `StrainTest`, wire's `LivenessTest` |
| A cut between workers, or between them and the leader, holds up no call for long | `worker-without-workers`, `rack-without-racks`, `leader-without-workers`, `worker-mtu`, `uplink-mtu`; the two `CutsTest`s, `DetourTest` |
| With too few machines or too little space, writes are refused with the reason | `fill-all`; `PlacementTest` |
| A metadata node with an old or empty folder neither votes nor answers until it has caught up | `stale-majority`; `UntrustedFolderTest`; simulation |
| After a power cut, the metadata nodes go on by themselves only when all five have compared their logs | `cold-start` and its variants; `ColdStartTest` |
| No guarantee depends on clocks, or on how long a node or a client was paused | `jump-clocks`, `pause-long`; `TrashKeeperTest`, `RepliesTest` |
| A copy counts only while it can be read. One that doesn't serve for the repair delay is replaced, unless its worker is only cut off. A repair that makes no progress goes to another worker | `RepairTest`, `LivenessTest`; simulation |
| After a fault, all data gets three copies again. The space of purged files, abandoned writes and ended jobs returns | `RECOVERY`; simulation |
| Metadata that has lost changes never makes a file read as another's bytes: new blocks get new ids, and a worker whose ids came again sets those blocks aside. Workers delete nothing until an admin resumes | `LostChangesTest`, `IdsTest`, `IdMemoryTest`; simulation |
| A metadata node whose disk has stalled acknowledges nothing, and is not elected on a stale flush index. A leader that commits nothing steps down, and a damaged node stops | `StalledLogTest`, `SickMemberTest` |
| An unknown format is refused and left alone. A cluster of an earlier format opens whole | `DiskSetTest`, `MemberFolderTest`, `StoredClusterTest`, `ReplayTest` |
| Losing one of a worker's disks loses only that disk's copies | `lose-disk`, `two-disks`; `LostDiskTest`, `SeveralDisksTest` |
| Rebalancing and draining keep three copies. A worker that is called drained may be destroyed, also under open writes | `drain-and-refill`, `drain-in-storm`; `ChangingAClusterTest`, `DrainTest`, `RebalancingTest`; simulation |
| Restarting each node when `roost can-stop` allows it fails no job, and starts no repair within the repair delay | `rolling-restart`; `ChangingAClusterTest`; simulation |
| Maintenance takes one copy at most. No worker is replaced during it, or in a rack's outage of under a minute | `maintenance`; `MaintenanceTest`, `OutagesTest`, `OutageRunTest`; simulation |
| A restore brings back every file of the backup that has not been removed since, and deletes nothing until it is resumed | `BackupTest`, `RestoreTest`, `RelocationTest` |

| Security | Shown by |
|---|---|
| No port serves data to a peer without a credential or a token | `RpcTest`, `SecurityTest`, `TokensTest` |
| An analyst can't act as a node or an admin. A task acts only for its own job, in its owner's name | `RolesTest`, `TaskGateTest`, `SecurityTest` |
| A task's credential ends with its job, or with its owner's withdrawal | `TaskGateTest`, `TaskAgentTest`, `SecurityTest` |
| Names, bytes and jobs' logs reach only those with the right. A revocation stops open files within seconds, and fails the jobs that needed the right | `RightsTest`, `AccessTest` |
| The audit trail has every change, and outlasts a failover and a restore | `AuditTrailTest`, `AccessTest` |
| An analyst's code shares no runner and no kept output with another's job, or with a scan | `JobTrustTest`, `SecurityTest` |
| Traffic between machines is encrypted, unless both ends turn that off | `TlsTest` |
| With the default confinement, a job reaches neither the nodes' secret, the worker's process, nor the working or temporary folders of another analyst's job | `SecurityTest` |

## Failures of other systems

Each of these was reported against another system. Ids resolve at `https://issues.apache.org/jira/browse/ID`.

| Report | Failure | Real processes | Other tests |
|---|---|---|---|
| HDFS-5042 | Closed files vanish in a power cut | `power-cut` and its variants | `PipelineTest`: both folders are synced |
| HDFS-7065, HDFS-16127 | A late request or recovery at close spoils a block | `stall-disk`, `pause`, `one-way` | `PipelineTest`: a request lands after its retry |
| HDFS-8486 | A starting node deletes a good block | `flap`, `kill-all`, `old-folder` | `ReconcileTest`: restarts delete nothing. Simulation |
| HDDS-4589 | Two leaders each delete half of the surplus copies | `storm`, `pause-leader`, `partition-rack`, by chance | `GroupPlannerTest`, `RepairTest`. Simulation |
| SeaweedFS 1440, 1015 | Compaction on a full disk destroys data | `fill-disk`, `fill-all` | `ReconcileTest`: a copy cut short |
| CELEBORN-890 | An append is acknowledged as its file closes | `flap` and `destroy` seal blocks under writers | `BlocksTest`, `WriteTest` |
| SPARK-23207 | A rerun deals rows differently | `kill-in-shuffle` with `keys` | `LossTest`. Simulation |
| SPARK-57491 | The losing attempt's data is merged | `pause-tasks`, `pause` with `keys` | `ShuffleTest`, `PullPlanTest`: two digests never mix. Simulation |
| MAPREDUCE-7282 | A commit leaves partial output | `kill`, `kill-leader`, `power-cut-after-commit`, while a reader watches | `JobsTest`. Simulation |
| MAPREDUCE-6513, -6302 | Reducers starve the maps that they wait for | `kill-in-shuffle`: `keys` has more reducers than there are slots | `LossTest`, `JobCourseTest`: no reduce waits in a slot. Simulation |
| SPARK-19753, -32003 | A dead host's outputs are written off one by one | `partition` and a silent `kill`, for progress only | `LossTest`: they go together. Simulation, for progress only |
| MAPREDUCE-4832 | An old master and its successor both commit | `pause-leader`, `pause-long`, `partition-leader` | `JobsTest`. Simulation |
| MAPREDUCE-6549, -6166 | Records double at split edges; spills lack checksums | `flip-shuffle` | `TextInputTest`: a split at every byte. `RecordsTest` |
| RATIS-2523 | An emptied member never catches up on an idle cluster | The end of every run; `stale-majority` | `UntrustedFolderTest` |

## Gaps in the tests

- [On separate machines](power-cuts-on-machines.md#with-later-nights), six workers have carried the workload and later nights for 23 minutes: partitions, pauses,
  lossy links, lost folders, and seven power cuts of all. Cuts that were timed to commits or to a drain, clock jumps and full disks were tried there only on earlier code.
  Those runs are not automated, and have no imports.
- [Each of the runner's faults](fault-runner.md#on-the-frozen-code) has passed on this version's storage and engine, most of them only once.
- ext4 saves a new file's name when the file is synced, and written-back bytes when a folder is. So a power cut can't show a missing sync of a folder, or of a repaired copy.
  `PipelineTest` counts a write's syncs instead. No test tears a write inside a sector.
- The runner has been used on hosts with BBR. Under CUBIC, `full-uplinks` once failed its own check that the queues overflow. Queues of over 600 ms have not been seen.
- The runner's clusters have six to nine workers and run for minutes, so the metadata log is seldom trimmed under faults.
  `LogAndSnapshotTest` and `UntrustedFolderTest` cover snapshots, and `OperatorTest` covers `roost meta replace`.
- Withdrawal is tested where sweeps come every few seconds. No test waits out the real pauses, so the 13 hours are a sum of constants. Nor does
  one reach the hour after which a silent source is dropped. The shuffle's `FullDiskTest` sets a kept shuffle's age past the 14 days. `later-nights` looks only in `kept/`.
- Kept shuffles give way on a full disk only in a test whose free space is made up. No fault checks that.
- The runner's long writes may fail, since they outlast outages. `LongWriteTest` demands that they succeed.
- The runner's imports are small, and their source never changes. It makes no backup and sets no quota, and its clients are admins but for one [guest who reads](independent-check.md#in-the-fault-runner). Only the later nights restore from the trash,
  and the runs lose no committed change, so owners, the trash, receipts and ids rest on the tests named above.
- The runner measures neither locality nor memory. No test overloads a whole cluster to show that its queues and buffers are bounded.
- `PROGRESS` asks that no write fail under a fault that Roost must work through. Other calls may end in an error meanwhile, if one read and one job succeed.
  `later-nights` bounds only how long its scans take, not stalls or reruns.
- `JOB_OUTPUT` compares Roost with its own run without faults. `roost verify` and the scan's tests show that the answer is right.
- The runner strikes at moments that it can see from outside. Only the simulation reaches each step of a commit or a repair.
