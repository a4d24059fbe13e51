# Two emptied metadata nodes took minutes to catch up

**Found by** an independent checker (a model), once: 7,600 entries took 110 s on a busy machine. A developer (a model) met it again in `power-cut-after-commit` with `--all-clients`, on nine cores that builds shared. There 12,900 entries took 130 s, and the fault failed its limit of two minutes.

**Cause.** The machine. In a further run on nine shared cores, both emptied nodes' threads were dumped every two seconds. In all twelve dumps that were read, the thread that applies the log was runnable, in ordinary and varied code. It got 3 to 6% of a core.

**Wrong guesses.** Both nodes had ended within 1.2 s of each other, which pointed at the leader, or at Ratis reading a segment again for each entry. RocksDB's tombstones were another guess. No dump showed any of these.

**No fix.** Nothing waits or repeats work. A metadata node needs a core of its own. In the fault runner, eleven nodes and all clients share one machine, so `--all-clients` needs more cores than those runs had.
