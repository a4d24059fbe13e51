# Metadata nodes that return with an empty or old folder

## The problem

Raft assumes that a member remembers its votes and the entries that it acknowledged. A wiped or restored member doesn't, and a
restored one looks like any restart. Earlier experiments with plain Ratis had elected a leader with 10 of 20 acknowledged writes.

## Options

| Option | Verdict |
|---|---|
| Detect a rollback, and only then take a new Ratis peer id | Not built. A forgotten vote leaves no trace for the leader to compare. |
| A new Ratis peer id at every start, swapped in with `setConfiguration` | Not built, after reading Ratis 3.3.0. See below. |
| Fixed Ratis peer ids, and a new *incarnation* at every start, enforced in our transport | Built. |

Against a new peer id at every start:

- `VoteContext` refuses a candidate that is not in the voter's own configuration. If two members die just after a swap, a lagging
  survivor refuses the newcomer, and the newcomer refuses everyone with a shorter log. Three live members might never elect.
- After a restart of all five no old id is left to approve a swap, so a cold start would need a forced reconfiguration.
- Swaps run one at a time, and a leader doesn't check its quorum while one is being staged.

## The design

A member's identity for quorums is its name and a random incarnation. Ratis sees only the name. This departs from the letter of
"join under a new Raft id", and keeps its purpose: nothing that an earlier process promised is ever relied on.

A new incarnation counts as dead. It is sent entries, but its votes are not asked for and its acknowledgements are ignored. It asks
the leader to log an admission, and becomes a voter when it has applied that entry. Current, old and empty folders take the same path.

- **Forgotten entries.** The admission was logged after the old process died, so it follows everything that process acknowledged.
- **Forgotten votes.** Three of the other four members hold the admission. A candidate that the old process voted for lacks it, and
  needs two of those four. One of the two holds the admission and refuses, or voted first and would not have accepted it.

With fewer than three voters, an election needs the votes of all five. Each makes Raft's usual log check, so the winner has the most
up-to-date log, and an empty log can win only among five empty ones. There is no separate bootstrap. The incarnations are fixed before
the ballot, and the winner counts their acknowledgements for that term, so that their admissions can commit.

`roost meta recover` is the same ballot among those present. It first skips one to two million terms. Absent members can then share no
term with the new history, so one that has applied abandoned entries sees the conflict and takes a snapshot.

A ballot may be held on old folders, and then reuses terms and indexes. So its winner first saves a *start*: a random mark, and the position
after which it counts. Each append names the leader's last mark. A member with another compares the two lists of starts before Ratis hears
anything, and takes up the leader's only if both give its last entry the same mark. The list is a file, not an entry: Ratis logs a term's
first entry itself, and a restarted member has not applied the end of its log. `History.fateUnder` has the rules for a member that differs.

The price: a current folder is distrusted too. With one member down, restarting two more stops the service until an operator acts.
[Notaries](cold-start.md) later ended that, where four members run.

## Evidence

- `UntrustedFolderTest` has the four cases of the earlier experiments, and two in which the lagging members are still voters. With every
  start made a voter, all six failed (four with a leader known while the only full log was away, two on the status text), and so
  did the test that an unadmitted member can't complete a quorum.
- A throwaway driver ran five JVMs through random `kill -9` of one to five members, pauses, wipes and restores of up to two, and kills
  during a rejoin, with a tiny log to force snapshots. Writers and readers checked a counter and a running hash for staleness and
  divergence. Two runs of 200 s: 64 rounds, 26,776 writes, 54,583 reads, 39 snapshot installs, no violation, and no round stuck.
- The safety argument above is by hand, and had a hole: a rolled-back candidate could win one term twice. A seeded model found it, and a
  ballot is now held only for a new term. See [the simulation's journal](simulation.md). The protocol has not been checked exhaustively.

## Wrong guesses

- I took Ratis's leader id to mean a live leader. A test found a follower still naming a stopped leader after more than 4 s. The cause, as
  I read the source: each pre-vote that it grants restarts its timer, and only the timer clears the id. With the best log, it would never
  have stood in a restart. A leader now counts as known only within 1.5 s of its last append.
- The first `JOIN` admitted whoever asked. On review, a replacement started before `roost meta replace` could have its admission
  replicated to the node that it was meant to shut out. The leader now checks that it reaches that very incarnation.
