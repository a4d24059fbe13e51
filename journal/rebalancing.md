# Rebalancing, draining and rolling restarts

## The problem

A new worker got only new data. A scan reads locally, so it would have left a new rack idle or fed it over the uplinks. A worker
could leave only by dying, and then stayed `silent` in `roost status` for good.

## One kind of move

Repair already changes a group's machines: a joiner copies, verifies, and is swapped in. Drains and rebalancing use those steps, with
one more field in the group, the planned leaver. Repair picks its leaver at the swap. Doing that here would let a holder that is
restarting at that moment be dropped in the planned one's place, and leave the group on three racks or on one.

A move by choice is cancelled when a repair needs any of its four workers. Letting it run at a lower priority would waste no copying,
but needs a third class of traffic at the source, the target and both uplinks. That was not built, as deaths are rare.

## Choosing moves

| Option | Verdict |
|---|---|
| Compute a target layout, and move towards it | Not built. It is state that a new leader lacks, and each death or load outdates it |
| Try every group for every worker that is off its share | Not built: 8,000 groups for each of 250 newcomers, each second |
| **Try the groups of six workers: the two furthest off, two at random, two rack mates** | Built |

A move must go from above a share to below one, and lower the sum of squared loads, so moves can't cycle. Among those, the first
concern is the role. A new rack can be filled with lone copies only, the simplest legal move, but then all repair of its workers
would cross racks. So a target aims at a third of its bytes alone in its rack, which is why rack mates' groups are sampled. A new rack
of 10 beside 60 workers ended with 66 lone copies of 200. Then come the gap in fill, no open blocks, and the fewest shared partners.

With the real controller and stand-in workers, one seed each (`RebalancingTest`):

| Racks × workers | Added | Moves | Groups on the newcomers | Blocks on a worker | Partners |
|---|---|---|---|---|---|
| 4 × 3 | A rack of 3 | 57 | 57 | 38 to 40 | 12 to 14 |
| 4 × 3 | 1 | 22 | 22 | 44 to 46 | 12 |
| 2 × 3 | A rack of 6 | 49 | 47 | 22 to 26 | 6 to 10 |
| 6 × 20 | A rack of 20 | 400 | 400 | 40 to 42 | 32 to 41 |
| 6 × 20 | 1 | 33 | 23 | 46 to 48 | 36 to 45 |

My first bounds in that test were guesses, and two failed: 8 partners in the third row, and 26 moves in the last. Once it has begun,
rebalancing also levels old workers that were 5 to 10% off.

The leader doesn't know which folder's bytes lie in which group, and counting them would cost a walk of the names. A newcomer's two
dozen groups are close to a random sample, and a scan reads only one copy in three, so a third of an even part keeps it busy.
A folder that lies in a few groups stays in those.

Groups are not split, so growth lowers the groups and partners of each worker until new data makes new groups. At 1,000 workers, a
quarter more and one rack drained took 4,964 moves, where the newcomers needed about 4,900, and left 32 to 40 partners (simulation).

On real processes, a rack of 3 joined 9 workers that held 153 to 215 MiB each, with disks of 20 MiB/s, blocks of 8 MiB and a repair delay
of 5 s. After 23 s and 84 moves all 12 held 121 to 132 MiB. A scan during the moves and one after a drain both read 100.0% locally,
and gave the first scan's bytes. Draining 130 MiB took 5 s. That is one run on a busy machine.

## It flapped anyway

The proof that moves can't cycle takes a group's size as fixed. Workers reported the lengths of their files, less the holes that they
had punched. A joiner's files are sparse but count in full until the delete delay has passed, so a group grew by moving, and the new
epoch restarted every holder's delay. In seed 1213 of the first 3,000, groups were past epoch 400 and garbage never went. No scripted
test had garbage in it. Workers now report the manifest's live bytes, and the simulation demands ten seconds without a step. After that,
4,000 seeds passed.

Rebalancing in every seed also weakened the simulation. A joiner verifies all that it copies, so moves mended what a planted defect
of repair had left, and it failed 37 seeds of 2,500, none in its usual 150, where it had failed 12. Now 40% of seeds rebalance, and it fails
2 of those 150. Drains and added workers probably still hide some.

## When a drain is done

Data is the easy half. A job that is running keeps map output and reducers on the worker. Asking the scheduler would be exact, but is
soft state that a failover loses. A job's id and a drain's start are both log indexes, and later jobs never use the worker, so the
drain waits for the jobs that are older than itself. That may wait for a job which never touched the worker.

The state machine refuses to put a draining worker in a block or a move, so a choice that the leader made a moment earlier can't undo
"drained". The simulation and the fault runner both destroy a drained machine on top of the two failures that data must survive.

## A slow start

Restarting 600 workers on separate VMs over 60 s started 3,783 moves among 4,800 groups, all to the early starters. A group with one
holder up was a last copy from 15 s after the election. A longer fixed grace would delay real last copies after every failover, and
still be too short some day. Instead, repair waits while many workers are away and their number keeps reaching new lows.

Reading that code showed a second cost. A new leader called every group urgent until two holders had reported, and each change of that
flag makes a worker fetch the group's manifest again.

## Rolling restarts

`roost status` is not enough for a script: for 3 s after a kill it still shows the worker as ready. `can-stop` waits for reports newer
than the question, as `fsck` does. It also objects to a silent worker that shares no group with the next one. Going on would be safe for
the data, but a version that crashes at start would then take down many workers before the script stopped.

With one metadata node down, restarting two more stops the service. The two remaining voters can't vouch for the others: they may have
been cut off while the other three committed an entry, which only the absent node still has if the two came back with old folders.
So the protocol stays, and `can-stop` refuses the first restart.

## A fresh load

Clusters of 12 and 60 workers rebalanced after an even load. Heads get equal bytes, but a large file stays in one group for eight blocks, so the other two copies fall unevenly. That is a reading of the placement, and was not measured.
The scheduler evens a scan out among three holders anyway. So a worker must now be 16 blocks off as well as 10%, or a third of a small share. A load of small files on 63 workers left them within 9% of the mean, and nothing moved.

On 600 workers, with a repair delay of 5 s, 1,139 moves still began near the load's end. A group that is being written to reports its size every two minutes, and the moves began just as the second reports came, so I take
the unevenness for old figures. While a quarter of the groups have open blocks, rebalancing now waits ten minutes.

The first form of that rule would also have kept a new worker empty in any small, busy cluster, and so have taken rebalancing out of two faults without failing them. A worker that is half its share off now doesn't wait.

That exception undid the rule in the second run on 600 workers. Their logs show 2,611 moves of only 843 groups, and 2,189 of them in three minutes, from about a minute into the load.
So early, sizes that are up to two minutes old can leave out most of a worker's bytes. The log's count of blocks is never old, so it must now agree that the worker is half its share off.
`RebalancingTest` shows both the fault and the fix with stand-in workers. The default repair delay of two minutes would have hidden most of it.
