# A close was acknowledged on holders that had died

**Found by** two independent model testers (`history`, `clients`).

**How it showed.** The three holders of a long `put -` died one at a time, with `fsck` healthy in between. `put` exited 0, and the file's first blocks were on no machine.
With one death, the close was acknowledged on two copies.

**Cause.** A commit asked only whether its blocks were open, and the writer's renewals kept them open. A death sealed a block only by moving its group, and repair passes
over groups without committed bytes. Nobody copies uncommitted bytes, and the writer read them back only when its commit was refused. Jobs' output, attachments and `import` commit the same way.
Nor did a commit look at racks, so a head that still lent a block of a one-rack group got closes acknowledged in one rack.

**Fix.**

- Just before it logs a command, the leader stamps it with the blocks that have a silent or hung holder, or lack a third machine or a second live rack (`CommitCheck`). They refuse it as sealed ones do.
  A new leader first waits until those holders have reported or are silent.
- The answer to a writer's renewal names such blocks. A background thread moves the writer's bytes out (`Mover`), also while the input is idle. Files keep their first addresses, and the commit looks the copies up (`Forwarding`).
  So puts, imports and tasks needed no change of their own.
- A client whose pipeline has just broken waits, before it commits, until the leader has heard from that worker again or calls it silent.

**Rejected.** Refusing before the log would give a repeated command another answer than its first. Sealing at the first silence would make a three-second pause rewrite all of a long
write, and fail it in a cluster of three. Moving whatever a broken pipeline had touched would do so on every stall.

**Left.** A holder that dies in the last 3 s before a close, and is not in the pipeline of that moment, can't be told from one that dies just after it.
Its copy was synced, and it has no further part in the close. So both orders leave the same bytes on the same disks, and the same log. Asking it again would only shorten the gap between its last answer and the acknowledgement.
On real processes, with four workers and `--repair-delay 5`, a multipart upload was acknowledged 0.4 s after a holder was killed, and in a control just before. In both, `fsck` named 3 of 4 blocks after 3 s, those had a new holder after about 6 s, and the file read back whole. A `put -` whose pipeline held the dead worker waited 5 s, and closed on three live ones. Each ran once.

**Tests.** `LongWriteTest` on real processes, `OpenWritesTest` and `StrandedWriteTest`. The simulation has writes that stay open for a minute, and checks at each commit that no holder is long dead.
So has the fault runner, where `faults/defects/close-on-dead-holders.patch` plants the bug. Its first form missed that in three deaths: those closes still had bytes to send, and repair sealed their blocks first.
Some of its writers now sync early, and commit as soon as the leader knows of a death. That caught it at the first.

**Cost.** An open write sends again what it had on a worker that is silent for over 3 s, and a task runs again if that happens between its end and its record. Commits wait about 1 s after an election,
or 5 s if a holder is dead. A close just after a broken pipeline waits up to 5 s. With three machines, a close fails while one is silent, as a new write does.
