# Why the last ones were last, on 600 workers

The runs are those of `117c0e37` in [where-the-time-goes.md](where-the-time-goes.md): 200 machines of two cores, with three workers each. A first night took 217 s for a target of 156, and a later one 157 s for 17.
Half of the workers were on time in both. The causes below come from the attempts' marks, the machines' counters and the logs. **No fix here was timed by itself at that size.**

## A storm of trials

Four machines "answered pings, but no connection", and the first night went on without their twelve workers. They looked like the sick VM of [the third run](six-hundred-workers.md#the-third-run).
But one of them had quicker cores than the median. Their cores were full while their disks idled, and fell to a sixth 2 to 20 s after the job had dropped them. Their own runners' connections were "closed by the peer".

A call that stands still for a second starts a [trial](one-view-of-health.md) of up to eight connections, with 9 KB each way, and again after 3 s. Each home calls each source every 4.8 s.
So a worker that is a second late soon has 600 callers trying it, and it serves newcomers first. Its lobby of 1,024 overflows and drops real callers, who then find it shut and drop their good connections too.

| Option | Verdict |
|---|---|
| Callers pause longer after a sound trial | The first wave is as large, and it still grows with the workers |
| The node says that it is busy, by its threads' delay | A node that waits for its disk is not busy, and 600 echoes every 3 s would fill its link |
| **The node hands out ten trials a second, in its answers to pings** | Chosen. The load no longer depends on the callers, or on why the node is late |

The word rides in the answer's first four bytes, which no release reads. Behind a real firewall, forty callers find out at once and the rest in turn. The leader needs only a few.

One server shared a core with 20 busy loops, and with 100 more for 5 s. 600 callers on another core each called it every 4.8 s, without TLS. One run each, of 36 s:

| | Connections beyond the 600 | Pings and answers | Calls quick again, after the 5 s |
|---|---|---|---|
| Before | 3,161 | 28,639 | Not within 17 s |
| After | 99 | 11,098 | After 9 s |

With a quarter of the work for each call, both recovered alike. With more than the server's share of the core, neither did. So this shows the feedback, but no lasting collapse. On the VMs a packet costs far more than on loopback.

## Maps that waited for a source with nothing for them

The later night's slow maps took 20, 40 or 60 s, and so did their backups. A map asks every worker that has kept anything of its groups, up to three times, and waited for all. All 134 failed questions named one swamped machine.

A question for named outputs now ends once they are found. Any other waits as long as decoding would take, between 5 and 20 s, and so does the reading of notes. The mirror then usually stands in.
In `KeptSearchTest`, each question took 30 s before. It now takes no wait, or 5 s.

## False verdicts

| Rule | What it did | Now |
|---|---|---|
| Do without a slow source if a map that may adopt from it is late | Dropped three workers, whose maps most likely waited for the swamped machine. Their partitions had to be refilled, and their input decoded | Deleted. The map's own patience does that job, and only for that map |
| Do without a spared worker once the shuffle has been awaited too long | The clock ran from the first one spared, and any wait counted. Three were dropped, 3 to 8 s after they were spared | Each has its own clock, and a home must say that it waits for spared workers alone |
| Spare a worker that seems a third as fast | Spared sound ones 24 times in three nights, some twice within 2 s | It must seem so for as long as a new home's round of the sources, 15 ms each. That round also counts towards the cost of moving |

The cost of mapping again was also taken from maps that only adopted, which is a tenth of the truth or less.
Each verdict left a worker without partitions, so the next night moved some back and ran maps although nothing was new. It took 72 s.

**The price:** a worker that really is slow is spared 9 s later on 600 workers, and 30 s later on 2,000. On a dozen nothing changes.
In [the simulated night](slow-workers.md#simulated) on 600, a dead worker still gives 247 s. One at a quarter, a sixteenth or a 256th gives 237, also if it doesn't know. The probe on real processes was not run again.

## Full links

- **Refills piled up.** Equals took turns in the order of their names, so three workers of one machine each got a partition, and again at the next loss. One such link was full for 48 s. Machines now take turns first.
- **A moment's silence cost a refill.** A worker was given up after 3.1 s, and was back 0.3 s later. Its maps were taken back, but not its partitions. Now they are, within 20 s of its first loss, unless a new home has them whole.
  With one of four local workers paused for 4 s amid the maps, the rows were those of `--no-reuse`, and the next scan ran no map.
- **A piece that had left its home took 40 s, for a usual 1.7,** on a machine whose link was full of repair. That made a night with a death 188 s, where all else had ended at 168. It got no backup, since pieces that can be divided never did, and no division, since it hardly worked.
  Such a piece now starts again at its home, once that has a slot.

## One-task phases

A gatherer took 11 s where 2 are usual, and would have had a backup after 30. With a hundred idle slots, it or a lone check now gets one after 3 s without progress.

## Not explained

In two nights a refilled partition became ready 10 and 23 s after the last map, on a machine that idled meanwhile and whose link had just been full for long.
My first guess was the shared pass waiting for homes that had left, whose patience is 23 s too. But a pass needs more homes than were filling. My second is TCP's back-off on some of the 48 lanes: in the longer case, a last megabyte trickled in over 6 s, after 16 s of nothing.
Repeating such a pull on a new connection was not built. If the source were the slow end, 600 homes would all do so, which is the storm again.
A home now logs its last eight sources or fewer, so the next run can tell more.

## The scheduler on 2,000

Its core alone, driven by the tests' script with 48,000 maps, 8,000 reduces and two deaths, took 8 s in a cold JVM. Three fifths of that were ticks, and no step grew badly.
By arithmetic, the leader sends each worker about 0.65 MB of setups in a job, or 1.3 GB in all.

## What stands in the way

| | Seconds on these machines | Why it stays |
|---|---|---|
| Handshakes among all workers | About 16 ms for each ordered pair, or 30 core-seconds a machine in a cold night | It grows with the workers. On 2,000 with one worker on eight cores, it is 4 s |
| Homes asking sources that have nothing | A quarter of the cores, while the later night waited for its last maps | A longer pause needs more of the sources' memory |
| The check, before the first map | 3 to 4.5 of a later night | The log takes the pieces' cost with the partitions. Meanwhile all runners parse the table, so the cores are not idle |
| A later night's cores | About 4 for the table, 5 for maps, 2 for the last round of pulls and 9 for reduces | That is already more than the target of 17, which counts only the disks |
