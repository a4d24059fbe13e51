# The seeded simulation

[docs/simulation.md](../docs/simulation.md) says what it runs and checks. Everything here is from simulation, not from real processes.

## Choices

- **Raft is a model.** Ratis owns its threads and clock. The cluster scenario gets one committed log with deposed leaders, and admission
  gets a small Raft of its own.
- **Decisions were lifted, not copied.** What a worker reports of a group lay in `GroupKeeper`'s thread. It is now `GroupState`.
- **Seeds leave fault kinds out**, so that the rest meet more often, and some faults strike just after a commit.

## Bugs found

Seeds are those of the commit that found each. Any change to a core gives a seed another course, so each bug has a unit test.

| Found by | Bug | Fix |
|---|---|---|
| Cluster, 1 seed in 6,000 | **Data loss.** A former holder's leftover copy had a flipped bit. It joined the group again, and reported it complete by the files' lengths. Two other copies had just been lost, and the swap removed the last good one | A joiner verifies every live frame, once in each epoch |
| Admission, 21 in 10,000 | **One term, two leaders.** A leader was rolled back before it replicated anything. Raft repeats a vote for the same name, so it won that term again by ballot. With that check off, 2 seeds in 30,000 went on to change a committed entry | No member votes in a ballot for the term that it is in |
| Cluster, 1 in 2,000 | A head kept lending a block whose lease had run out. Tasks don't commit their own output, so nobody told it, and a reduce ran into the same sealed block again and again. Real blocks could keep that up for 10 minutes | A heartbeat's answer names sealed blocks |
| The same seed | Bytes written to a block that was garbage already stayed for 30 minutes | A write brings another round within 2 minutes |
| Cluster, 15 in 1,000 | A worker that left a group before any heartbeat's answer had named it kept its copy for 30 minutes | It looks again soon while it is a member without an assignment |

Two mistakes of mine:

- The model's scrubber saw only flipped bits, while its old folders had holes at full length. Four seeds in 1,000 never healed. The real
  scrubber finds both, so such holes are now junk that it can see.
- My first fix of the ballot refused all terms up to the voter's own, without naming the later term. In 264 of 10,000 seeds the group
  never recovered. Earlier terms now go to Raft, whose refusal names it.

## What I conclude of admission

The argument for forgotten entries and votes held. It missed that a *candidate* forgets too. With the fix, 50,000 seeds lost no committed
entry, with up to two members at a time on an old or empty folder. That is evidence and no proof: two planted defects below showed in only
1 seed of 3,000, so a hole as narrow may remain. Snapshots, `roost meta recover`, `roost meta replace` and Ratis itself are not modelled.

## Planted defects

| Defect | Seeds that caught it | Defect | Seeds that caught it |
|---|---|---|---|
| Skip a sync | 149 of 150 | Delete without the delay | 76 of 150 |
| Acknowledge at two copies | 149 of 150 | Trust half-copied blocks | 12 of 150 |
| Forget replies | 110 of 150 | Accept two attempts of a map | 33 of 150 |
| Commit into sealed blocks | 28 of 150 | Lost maps wait for slots | 2 of 150 |
| No seal before a move | 18 of 150 | Vote at once | 2,132 of 3,000 |
| No seal at a restart | 5 of 1,000 | Count every acknowledgement | 1 of 3,000 |
| Swap before the copy | 49 of 150 | Ballot by majority | 1 of 3,000 |
| Reap pinned input | 103 of 150 | Ballot repeats a term | 4 of 3,000 |

One more was **missed** in 150 seeds, and is not in the set: keeping a finisher's result after a part is taken back. The runs were
identical with and without it, so those seeds never take a part back that late. Stale reads can't be planted, since reads are modelled.

## Totals

| Scenario | Seeds | Events | Result |
|---|---|---|---|
| Admission, after its fix | 50,000 | 843 million | Clean |
| Cluster, before the joiner's fix | 6,000 | 209 million, with 38,126 jobs that succeeded | The data loss above |
| Cluster, after it | 5,000 | 176 million | Clean |

## Scale

The scale run fails if a worker gets more messages or bytes about homes and map outputs than a budget allows. Seeks have no budget here.

These figures are from **simulation**: the leader's real code and RocksDB, with workers that only report. They leave out RPC, Raft and
the encoding of messages. The run was `bin/simulate scale 40 100000000`, with the controller of `b203d38`: 1,000 workers in 40 racks and
100 million files of 2 MB, of which one job reads 30 million in 15,000 maps and 2,000 reduces. Nineteen small jobs run all the while, and a
worker dies late in the maps. Then a rack is drained and ten are added, with copies that take 10 s each. It is one run, on a 32-core VM at
a load of 50 to 110. The night lasts 578 simulated seconds, and the rebalancing 168.

| Work | CPU per simulated second, mean | Busiest second |
|---|---|---|
| Apply thread | 2% | 8% |
| Controller | 9% | 18% |
| Controller, while draining and rebalancing | 12% | 21% |
| Scheduler | 7% | 144%, as the jobs start |

The target is 50%, so the scheduler misses it in that one second. Input was read 100.00% locally. Workers had 40 to 50 partners, and 32 to 40
after the 4,972 moves that left each in 19 or 20 groups. Naming the files took 477 s of the apply thread's CPU.

The controller's time is half `Repair.plan`, which looks at all 8,000 groups four times a second, and half
heartbeats, mostly `Copies.isUrgent`. Nothing was tuned. A first run with 100 million files named them all and planned a job over 30
million. Then the harness ran out of memory, holding 8,000 launches of 2,000 splits. It now builds each as it arrives. The second run had
too little CPU to finish.

## A defect that the seeds no longer catch

`adopt-a-reduce-of-an-earlier-gatherer` was missed in 1,000 seeds. `GatherTest.aNewSchedulerStopsAReduceThatBeganBeforeTheLoggedGatherer` now fails under it.
By reading, `Outcomes` drops such a reduce's result if its digest differs. So the defect shows only if a gatherer runs again on the same digest, and a reduce from before that outlives a change of leader.
