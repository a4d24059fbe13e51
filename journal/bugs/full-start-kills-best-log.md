# At a full start, the node with the best log exited and said to empty its folder

Found by an independent model tester (`core6`).

**How it showed.** With flushes of half a second, or a busy processor, the winner of the ballot stopped with "null. If ... is damaged, empty it". Nothing was damaged.
After two lost nodes, that folder may be the only one with the last changes. No release had this fault.

**Cause.** The winner saves its history's new start on Ratis's vote thread. Ratis interrupts that thread when the election's second is over, which closes the
file's channel, and that passed for a failed disk.

**Fix.** The file is written on a thread that nobody interrupts. That alone would have let each election run out while it saved a new start, so a start
that has no entry yet, and that this process drew, serves the next election too. Votes whose term has passed meanwhile count for nothing.

**Test.** `HistoryFileTest`. **Cost.** None.
