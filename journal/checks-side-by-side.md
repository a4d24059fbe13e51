# Checks side by side

**Problem.** `bin/test` took 37 to 53 minutes, so four submissions in a row had no full run on their last commit. Nearly all of it ran in sequence, and one failed test skipped every later module and all faults.

| Option | Verdict |
|---|---|
| More Maven threads and forks | Not tried. Maven makes a module wait for its dependencies' tests, so the tests of clusters still come last |
| Shorter lists of faults, side by side | Not tried. One generator draws their order and seeds, so all would change |
| **Compile once, and feed all test classes to one pool of JVMs, longest first. The faults run beside it** | Chosen |

The pool takes each module's JVM, options and class path from its pom, so `mvn test` and `bin/test` can't drift apart. The lint compiles a copy of the tree, since it would otherwise replace classes under running tests.

## Runs

All had 32 cores.

| Machine | Seconds | Faults | Failed tests |
|---|---|---|---|
| Shared with eight other builds, at a load near 110. Three cores for each test of a cluster | 999 | 747 s, passed | 4 |
| Shared with other tests, at a load up to 216, with up to 28% of the time stolen by the host. Four cores for each | 1,379 | 847 s, passed | 2, both real |
| Shared with builds on eight of the cores | 1,059 | 716 s, passed | None |

The 18 faults mostly wait, and with the build before them they set the floor of about 14 minutes. The pool is the limit now: it keeps its 22 cores busy for 15 minutes while the faults' ten are mostly idle, and the run with all clients adds two.

**A wrong guess.** I took the tests of clusters to be mostly waiting too. They start hundreds of JVMs, and seven at once kept over 200 threads runnable. So each now counts as four cores.

**The first run's four failures** were races that load brought out. A stopped reducer could miss its interrupt, which is fixed in `Cores`. `ShuffleTest` closed a source too late. Two cases of `ReuseTest` are unexplained: kept files were still there three minutes after a purge, and a follow-up ran two maps. Their logs were gone, so a failed test of a cluster now keeps its folder. They did not recur.

**Not shown:** a whole run on two cores. There every step runs alone, and the faults last.
