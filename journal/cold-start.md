# A cold start with a metadata node dead

This describes release `3ae707c4`. The feature was unsound, and has been [taken out](no-start-of-four.md).

## The problem

After a power cut no member trusts its folder, so an election [needed all five](untrusted-folders.md). One dead machine stopped the cluster until an operator came.
Four logs alone prove nothing. An entry may be on A, B and C; B and C come back with old folders; A is only slow. Four disks then look just as if the entry had never been made.

So something outside the members must know of every entry that fewer than four of them have. It must be on a sixth machine. On five machines that each have a member,
service with two dead and a start without one exclude each other, and Roost keeps the first.

## Options

All but the last were compared on paper.

| Option | Verdict |
|---|---|
| Commit on four members | No service with two dead |
| Ask the witnesses of saves | They cover only saves, nobody records who they are, and they may share a member's machine |
| Commit on three, and hold back replies and reads | Every path that shows state needs a gate: job events, heartbeats, manifests, followers' reads. The absent member may have applied what is then lost |
| Tell workers of every entry, beside the append | A dead leader's last entry is often known to them and to no other member, so the usual case would wait |
| Workers promise to refuse older terms, as in Paxos | A start that is broken off leaves promises which the next leader must outbid. A second answer from the followers does the same with no state |
| **Hold back the commit itself** | Chosen. Ratis is told a follower's index only up to `Release`'s limit, so nothing above the log knows of any of this |

## The rules

The *panel* is up to four workers, the *notaries*, on machines without a member. It has a number W, which is 2 of 4, or 1 if two failures or one rack could leave fewer. The empty panel needs nobody and proves nothing.

1. **Commit.** An entry of the leader's term commits when four voters have it. Or else: three have it; then W notaries sync its position, or a member that is not yet a voter logs it; and *then* two followers say again that they have it.
2. **Change of panel.** From P to Q it takes three entries: "P sits, Q comes", "Q sits, P leaves", "Q sits". Each is logged once the last has committed, and a change that has begun is finished. A leader uses the last seating in its log.
3. **Start.** Four processes are fixed. Then all but W − 1 notaries of each panel in the best log's last seating must answer. No answer may be a position that this log lacks. A notary without a record doesn't count. Then all four vote, as in a full start.

## The proof

Suppose that at most two machines have lost data and not caught up since. Let L be the winner's log, and *e* the first entry to commit that L lacks.

- A voter that had *e* would have refused L, by Raft's check. Of three members that had it, two are among the four. So those two have forgotten it, it had no fourth member, and **every other machine is honest**.
- So W notaries of the sitting panel S synced it. They are honest, as none shares a member's machine.
- **L names S.** Let *k* be the last seating that committed before *e*. L has *k*, by the choice of *e*. S sits in *k* or in a successor of *k*. L's last seating is *k* or a successor too, since a later one is logged only after another commit.
  By rule 2, *k* and each successor name all who sit in any of them.
- **The notaries knew before they were asked.** The two that forgot had said again that they held *e*, after the notaries had synced it. They did so in processes that died before the present ones started. The questions came after that.
- W notaries knew, and at most W − 1 were not heard. So one answered with a position that L lacks, and rule 3 forbids the start.

This covers an absent leader that is still at work, and commits *e* after the start.

**The absent member's return.** It may have entries that never committed, in terms that the four have forgotten. So the winner first skips a million terms beyond all four, and its start counts as a recovery's for `History`: the other log's end gives way.
It stops being a voter before it skips. Otherwise it could win such a term in an ordinary election, of which only two others hear. Unlike a recovery, the start holds no deletion.
A member that finds that it had *applied* more has seen more than two faults. It exits and keeps its data.

## The searches

Both run the product's `Release` or `Panels`, over a model of Raft.

| Test | Covers | States | Finds a loss if |
|---|---|---|---|
| `RaceSearchTest` | Every order of one entry's copies, attestations, restarts, two faults, questions and votes | 260,037 with three notaries; 420,588 with `-Droost.search.notaries=4` | Three members suffice; one notary suffices; the followers aren't asked again; answers outlast a restart; notaries are beside members; there are three faults |
| `PanelSearchTest` | Three leaders, four entries and four panels. In each state two members return with any log that there ever was | 178,518 | The first or the second entry of a change is left out; a change turns elsewhere; a seating doesn't wait for the last |

Neither models terms after the start, or a second start. `ColdStartTest` and the three `cold-start` faults run the real thing. In `cold-start` the four served 17 s after the cut, of which 10 s is the wait for the fifth.

## The cost

Closes of 4 KiB a second, from `bench/scenarios/Closes.java`, as pairs of without and with. The two clusters, of four workers each, ran side by side for 6 s on a machine with a load of 45 to 280.
So only the ratio within a pair says anything. "Without" is the commit before in the first row, and then the same code with no panel and no early steps.

| Step | One client | 64 clients |
|---|---|---|
| The commit rule alone | 31/29, 37/34, 18/15 | 821/791, 442/423, 577/420 |
| A save's witnesses are called once three members have it. The fourth gets 25 ms, not 10, before the notaries are called | 17/16, 18/18, 24/24 | 291/217, 423/377, 475/406 |
| **The next entry of saves starts then too** | Not affected | 1,051/1,166, 1,194/1,323, 1,308/1,442, 1,435/1,599, 1,782/1,929 |
| With two members dead, before that last step | 41/36, 28/24, 31/27 | 353/383, 723/606, 764/589 |

So closes are as fast as they were, but about a seventh slower while two members are dead. Other changes wait for the fourth member, and were not timed.

The early call tells witnesses an index that has not committed. Only two faults can drop that entry. Four members then either wait, or hold deletion though nothing acknowledged is lost.
A repeated command now moves the last index on too, or it would look like such a loss.

## What is left

- Three members prove nothing, since entries on four are not attested. They wait for `roost meta recover`.
- With two members and three of four notaries dead at once, changes stop, though a majority lives. A fourth member, a notary or `roost meta recover` ends that. The last gives up the proof until a new panel sits.
- Sharing a machine is told from addresses and the machine label. A worker at another address of a member's machine passes for separate.
- A former notary that is rolled back is never brought up to date. It counts as a fault for as long as two members' logs are old enough to name it.
- After a start of all five on old folders, notaries may remember a later term. Four members then wait, until the terms have passed it.

## Wrong guesses

- Two entries for a change seemed enough. But "Q sits" can lie uncommitted in one log, while the next leader goes on with P.
- A panel of three with W = 2 would have stopped a cluster of two racks at a rack's outage.
- The first panel was seated by a thread, a moment after the election. `StalledLogTest` has no such thread, and showed a leader that needed every follower.
