# Rights, tickets, the audit trail and quotas

## Problem

One institution read another's genomes, and no log said so. Her stray file entered the other's scan, and her note blocked a purge. Checks on names alone
would have protected nothing: any credential could read any block by its address, and every runner saw the block files.

## Rights

Chosen on paper; only the last of each table was built.

| Model | Verdict |
|---|---|
| Modes or ACLs on each entry, as in HDFS | A job's right to its input takes a walk of 30 million links, and a share rewrites as many |
| Inherited, with denials further down | Still a search below the input for a denial, at each submission and each recursive read |
| **Inherited, and only growing on the way down** | The right to a tree is that to its top: one look-up for each name of the path |

Shares have a table of their own, by folder id. So links keep their size, a share follows a move for nothing, and a revocation finds the shares below a folder by climbing from each
shared folder. The number of those is bounded.

Three cases changed the first design:

- If owning an entry gave rights by itself, a guest kept her subfolder after a revocation. So ownership counts only in the root, or with the right to write. `chown` adds that right.
- She could still share her subfolder with herself first. So a revocation reaches below its folder. The root is the exception, or closing an upgraded cluster would end every `@everyone` share made in preparation.
- Judged by its path, the trash of a removed `/alice` went to whoever made that name next. So a removal has the rights of the folder that it came from, traced by id through moves and other removals.

A right that is taken away ends the running jobs that needed it, in the same log entry. At most 1,000 run, so all are checked again.

## Bytes

| Option | Verdict |
|---|---|
| The worker asks whose an address is | Needs an index from ranges to files, and a call for each read |
| Tickets that expire by the clock | Every client must renew them, by a path that may have moved. Reads would depend on clocks, and stop without a leader |
| **Tickets that name a folder and the last revocation** | Workers hear of a revocation by heartbeat, and ask once for each reader and folder. Clients only pass tickets on |

A writer reads her own bytes back when a holder dies, before they have a name. Her receipts serve as tickets.

The scan and the fit run only Roost's code, so their credential says so, and they keep the block files. An import also runs only Roost's code, but copies whatever it can open: `roost import` of a
worker's `blocks` folder would have stolen everything. It now has a runner of its own that sees none. Passing descriptors to analysts' runners was ruled out, since a block mixes owners.

Found by reading, before any run: a task that was refused a file blamed the cluster, which retries without counting.

## The audit trail

| Where a read is recorded | Verdict |
|---|---|
| In the log, before the answer | Each open would wait for a commit |
| In a file on each member | A lost member loses its part, and no backup has it |
| **In the log, in batches behind the answer** | A member logs a lone read at once, and one batch a second when it is busy. Its death loses its last batch |

Changes are recorded as they are applied, at one look-up and two writes for each command.

## Quotas

Charging the trash and jobs' hidden folders through the folders' totals needed a second parent for each, and a rule for every move. Instead a removal names the quotas above it, and a
quota names the jobs that write for it. The check compares the use before and after a command, so a rename inside a full folder passes.

A quota on a folder doesn't bound an analyst, who can make another top folder. So there are quotas on owners too. Folders' totals gained bytes by owner, for links that
carry a mark. Old links lack it, so that no pass over all links is needed, and members that replay old entries agree.

## What it costs

Two local clusters of three workers: the commit before tickets and the trail as an admin, and the one with them as an analyst. The machine was shared, at a load of 80 to 180 on
32 cores, and much of the CPU went to compiling. So these only indicate, and should be taken again on a quiet machine.

| CPU of all nodes, s; three turns each after a first | Before | After |
|---|---|---|
| A scan of 320 MB | 12.9, 15.4, 11.9 | 14.2, 14.1, 12.0 |
| `wc -l` streamed over 390 MB | 9.1, 9.4, 8.8 | 10.4, 10.8, 9.6 |
| A jar's sort of 300 MB | 13.1, 11.8, 9.5 | 13.0, 11.7, 13.6 |

All input stayed local. The streamed job, which does nothing but read, takes 13% more: its bytes now pass a socket and a second checksum. That is the price of hiding the blocks.

| Files of 4 KiB a second from 64 threads, both clusters at once for 15 s | Before | After |
|---|---|---|
| Reads, with ten batches of the trail a second | 849, 1,290, 1,419, 2,016 | 649, 1,009, 1,163, 1,538 |
| Reads, with one | 1,953, 2,155, 2,571 | 1,715, 1,984, 2,083 |
| Closes | 530, 674, 626, 768, 815, 1,058, 1,189 | 470, 562, 633, 689, 637, 902, 1,237 |

I had guessed that batches behind the answers cost the reads nothing. Ten a second cost 22%, and one a second 13%, with the tickets and the checks. The likely cause is that a read
waits until its member has applied all that is committed. Closes lost 10% on average, between a loss of 22% and a gain of 4%. Both miss the aim of a tenth in their worst runs. Next to try:
end the walk of a write's check at the first folder that gives the right, and keep the root's shares and the withdrawals in memory, which together are about half of the added look-ups.

## Later changes

- A guest's share for reading outlived her own right. Checking her right at each read would put a second person's rights on every path. Instead a small table names who gave each such share, and
  revocations and moves of her folders end those that have lapsed.
- [Snapshots](snapshots.md) did not follow the plan that was here.
