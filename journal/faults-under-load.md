# Faults under load

## The problem

Four faults had failed their limits on saturated cores, and had [only been rerun](finds-checked.md#the-faults-outside-ci). Two more came close. Starved cores were blamed, and nobody had looked further.

## How they were brought back

Two runs of the fault runner at once, on five cores, with seed 4107. Some 60 to 90 threads then wait for a core, and a busy one gets about 6% of it. That is harsher than the first failure: warm workers repaired under 10 blocks a second, and there 50 to 80.
`empty-worker` failed with only 300 blocks. Samples of the workers' threads, and of each call that had lasted 2.5 s, showed where the time went.

The load was not the same from run to run, since tests and builds shared those cores at times. So the figures show a direction, and are no benchmark. No limit, workload or seed was changed.

## Repair

| Build | Load | `empty-worker`, of 120 s | `power-cut-after-repair`, of 120 s |
|---|---|---|---|
| `7019d4b7` | Two runs | **Failed:** whole after 190 s | Stopped early |
| A slot goes to one waiter | Two runs, and unit tests | **Failed:** 178 s. A thread dump had also crashed one worker | Not reached |
| And platform threads | Two runs, and unit tests | **Failed:** 151 s | **Failed** |
| The same | One run, beside six large `put`s and a system test | **Failed:** 159 s | 83 s |
| The same | One run, beside the full CI | **Failed:** 125 s | Not run |
| And four small blocks to a slot | One run, beside the full CI and unit tests | 78 s | 76 s |

The last build was not tried with two runs at once, nor with thousands of blocks on each worker. [The causes](bugs/repair-stood-still.md) are in the bug's file.

**Wrong guesses.** I first suspected `RepairPace`, whose floor is about the rate that I saw, and then the disk's queue. No sample stood in the first, and at most a quarter in the second.
The storm among the waiters for slots was real, but mending it alone gained nothing that I could measure.

### What is left: the cold start

Both faults restart every node. With two runs at once, the first block was repaired 45 to 55 s after the power cut. Java took 20 to 40 s to start a worker, and the elected leader up to 17 s to serve.
Then three quarters of the fetches stood in TLS handshakes, for up to 40 s more. A cold handshake costs its two ends 60 ms of CPU, and one in a JVM that has made 40 costs 9.
A worker on five cores does one at a time, the latest first, and soon has over a hundred connections.

| Option | Verdict |
|---|---|
| TLS's classes in the nodes' start-up caches | Not built. In a small test it saved 0.3 s of CPU once, and nothing for each handshake |
| More handshakes at once | Not built. The limit keeps a crowd from stalling a node's other work |
| Don't hedge a write whose first try waits for a handshake | Not built. The client can't see the handshakes between workers |
| Load a worker's keys only after it has started Java afresh | Done, and not timed |

## Calls

The longest call in each round, in seconds. Two runs at once, with unit tests beside most of the later ones.

| Fault | Limit | Before | After |
|---|---|---|---|
| `replies-lost` | 10 | **22.4**, 9.1, 9.7. Single calls took 17, 7 and 6 | **11.2**, **12.1**. The other calls took up to 7 and 8. As the only run, 7.1 |
| `worker-without-workers` | 10 | **16.6**, **10.5** | 9.3, 9.7. With nine workers, 6.8 and **23.7** |
| `flap-rack` | 20 | 11.7, 13.9 | 8.1, 6.5. With nine workers, **21.3** and 5.6 |

The causes were [a trial that paid for each round trip](bugs/trial-paid-each-round-trip.md), and [one time-out after another](bugs/one-cut-many-timeouts.md).

**The failures that are left are of two kinds.** The runner counts the reading of an import's 40 files as one call, and under this load their 40 look-ups took up to 21 s.
And a `roost put` must start Java, and took over 7 s at that load with no fault at all. Two took 22 and 24 s while the other run's nodes started, and no pipeline broke in their last 17 s. They stay failures.

`flap-rack`'s first failure, of 21 to 31 s, did not recur on the old build with six workers. Its causes are known only by reading.

## `job-too-big`

On five cores beside builds, its first job failed after 38, 36 and 34 s, of the 60 allowed. In the two rounds that I traced, 27 s passed until a disk was full, and 8 to 10 from then to the job's end.
The 900 MiB are 1,200 blocks of the runner's size. For each, a writer waits for a log entry and three machines' syncs before it begins the next, and the cores are full throughout.
A head could open blocks ahead, but with blocks of 256 MiB that would serve only this test. Nothing was changed.

## Three new faults

`burst`, `crowd` and `starved-home` passed once on five shared cores, with a build that had bounded calls and did not yet judge a home's pulling.
On `82908b40`, `burst` had not ended after two minutes, and held up the other clients. `crowd` was not run there.
`starved-home` passed on both, as the worker fell silent: after 9 s on the release, and otherwise only in time for a job of 48 s, where 53 were allowed. It now draws how starved the worker is, and has not been seen to fail. None of the three is in CI.

## The last build

Three runs with seed 4107 on five cores, one at a time, with the full CI on the same machine. All passed, with their audits.

| Faults | Remarks |
|---|---|
| `empty-worker`, `power-cut-after-repair` | As above |
| `empty-folder`, `stale-majority`, `power-cut-in-repair`, `lose-disk`, `worker-mtu`, `kill-rack`, `starved-home` | No call took over 11 s |
| `destroy`, `flip-shuffle`, `replies-lost`, `worker-without-workers`, `flap-rack` | The longest calls of the last three took 3.7, 5.9 and 4.2 s. The median call took 40 ms, where it took about 150 with two runs at once |

At the end of each, an emptied metadata node caught up in 3 to 7 s. The other faults outside CI were not run, nor were the planted defects.
