# Placement and repair

## Choosing groups

Groups are made on demand, and a load starts with every head asking at once. If choices were counted from the replicated state,
all those heads would see the same least-used workers. Two ways out were weighed on paper:

| Option | Verdict |
|---|---|
| Choose while applying the entry, seeded by its index | Sees every earlier choice, but any later change to placement would make members of two versions diverge |
| **The leader counts the turns that it has handed out, and logs only the three names** | Chosen. The counts are lost at a failover, and rebuilt from the groups as heads ask |

A partner is the worker that shares the fewest of the head's groups, then the one in the fewest groups. With the real cores and
1,000 stand-in workers in 40 racks, every worker was in 23 to 25 groups and had 40 to 50 partners. On a real cluster of 12, a
600 MB tree left 128 to 184 MB on each: with only a few blocks for each head, the turns had not evened out.

A group that is formed while few workers are up would stay lopsided for good. So it records how many workers it was chosen among,
and loses its turn when 5% more take data. It is not closed: in the next outage it fits again, so flapping does not pile up groups.

## How many groups

Eight for each head began as a guess. The map phase of 600 workers, with the real scheduler in simulation, one seed and an ideal of 100 s
(`mvn -pl scheduler -am test -Dtest=BalanceTest -DgroupsPerWorker=2,4,8,16`):

| Groups headed | Clean | Death at 95 s: nothing pushed | All pushed | Repair of 2 TB, idle | Three deaths at once lose data |
|---|---|---|---|---|---|
| 2 | 103.9 s | 120.1 s | 106.6 s | 28 min | 1 in 30,000 |
| 4 | 102.6 s | 109.9 s | 106.9 s | 14 min | 1 in 15,000 |
| **8** | 102.1 s | 109.0 s | 102.9 s | 7 min | 1 in 7,500 |
| 16 | 102.5 s | 105.0 s | 103.4 s | 3.5 min | 1 in 3,700 |

The last two columns are arithmetic. A dead worker's 3g groups are copied side by side, each at one disk's 200 MB/s, and 600g of the
35.8 million trios are groups. Beside a job, repair takes up to seven times as long.

Eight is the fewest with which a pushed death costs under 1%. Sixteen gains only when the push has failed, and doubles the risk from
deaths at once, so eight stays.

Twelve real workers can't tell the choices apart, as each has few partners to gain (`ROOST_GROUPS` at tag `experiment-2` (`814b3ee`); 1.2 GB of
`small` on 10 MiB/s disks; one run each at a load of 170 to 470, so the times are only indicative):

| Groups headed | Maps | Clean | The disks' busy time | A late death | Idle repair, with 3 s of delay |
|---|---|---|---|---|---|
| 2 | 96 | 13.2 s | 9.6 to 11.2 s | 17.9 s | 17.3 s |
| 4 | 144 | 12.9 s | 9.7 to 10.8 s | 19.3 s | 15.9 s |
| 8 | 288 | 15.8 s | 10.1 to 10.6 s | struck too late | 18.1 s |
| 16 | 429 | 15.1 s | 10.3 to 11.4 s | 19.3 s | 16.1 s |

## Moves

Repair keeps no state of its own. Each round reads the groups and the last heartbeats, and each step names the epoch that it saw.
The holder that leaves is picked at the swap and not at the start, because by then the silent one may be back and another gone.

A worker's replacement need not be in its own rack. When one of a pair dies, a target beside either survivor copies inside a rack
and keeps two racks. In racks of three, the dead worker's rack offers one target for each group; this way its 24 or so groups go to
all 11 other workers (`RepairTest`).

On real processes (4 racks of 3, a delay of 8 s, a busy machine), `fsck` was healthy again about 10 s after a worker was killed, and
about 15 s after the leader and two workers of one rack were killed together.

## A healthy verdict one second after a death

That run also showed `fsck` saying "healthy" a second after the kill, as the dead worker's last report was not yet 3 s old. A
script that kills a machine, waits for "healthy" and then kills two more would lose data. The tests of the core had missed it,
because they always let some seconds pass. Health now waits until each worker has reported since the question, or is silent.

The same gap hurt writes. Placement falls back on a worker that a writer asked to avoid, if it can't do without. Just after
four of the last six workers were killed, it kept handing out dead ones, and `put` gave up after seven broken pipelines. That
fallback now waits for fresh reports too.

## The leader's cost at 1,000 workers

8,000 groups, stand-in workers, on a shared machine, so indicative only:

| | Workers in a skip list | Workers in a hash map, and fewer streams |
|---|---|---|
| A round of leases and repair (four a second) | 53 to 65 ms | 16 to 30 ms |
| A heartbeat (1,000 a second), the stand-in's work included | 120 to 170 µs | 65 to 90 µs |
| Placing a block in an existing group | 840 µs | 220 µs |

That is about a sixth of a core, under one lock. It mattered: in `bin/simulate scale 40 10000000` the controller was 31% busy.
One run of each, in simulation, on a shared machine at a load of 60 to 150, so indicative only:

| | Mean | Busiest second |
|---|---|---|
| Streams and sets for every group, in each round and heartbeat | 31% | 40% |
| Plain loops, and one lookup for each holder | 23% | 31% |
| **Only the groups of workers that are silent or behind; the rest once in eight rounds** | 10% | 15% |
| That, while a rack drains and 250 workers are filled | 13% | 26% |

I expected the second row to reach about 3%, from counting lookups. The profile put most of what was left in the lookups themselves,
72,000 for a second's heartbeats and 96,000 for its rounds, probably as cache misses. So the cure was not to make them. None of this
work depends on the number of files.

## Repair that stays in its rack

Three runs measured 56 to 65% of repair's bytes inside racks, against a target of 60%. The choice of targets is not the cause. Whenever
the survivors are in two racks, the target is beside one of them, and `RepairTest` holds it to that. When the dead worker was alone in
its rack, the new copy must cross, or the group would lie in one rack. That is a third of a worker's groups, so two thirds is the
expected share and also the best. One worker's share in bytes should scatter around it, since it has only two dozen groups and the
files are skewed; I did not check that against those runs. Nothing was changed for repair, but [rebalancing](rebalancing.md) keeps to
the third.

## Can the tests fail?

Seven defects were planted in one build, and each failed a test aimed at it: reaping past a pin, a swap with a damaged joiner, no
seal at a restart, unclamped log time, reduces with mixed digests, groups that are never outgrown, and blaming workers for the
leader's pause.
