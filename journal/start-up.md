# Starting JVMs faster

**Problem.** At the baseline, half a second of a 1.25 s scan was the client's JVM, and every test paid it for each command. The
figures on this page are from a busy machine (load 12 to 40 on 32 cores), so only their ratios mean much.
`git show 0058348:docs/performance.md` has the quiet ones.

## The cache

JDK 25 can keep loaded and linked classes, and the compiler's profiles, from a training run. `bin/train` runs everyday commands on
a small cluster and makes one cache for each role. One cache for all was not tried: linked classes are all loaded at start, and
a client has no use for Ratis's.

| `roost ls /`, ten runs each | Fastest | Median |
|---|---|---|
| No cache | 0.444 s | 0.530 s |
| A cache of classes that are parsed but not linked | 0.385 s | 0.460 s |
| Linked | 0.322 s | 0.389 s |
| Linked, and picocli rewritten as Java 8 class files | 0.214 s | 0.292 s |
| The same, without replaying the compiler's profiles | 0.191 s | 0.249 s |

- The guess was that the cache alone would do. The class-loading log showed nearly 200 classes still loaded from elsewhere, mostly picocli's: it is published
  in Java 5's format, which a linked cache leaves out. `ClassFileUpgrade` rewrites the build's copy.
- With one record file for each role, the nodes' records came out empty. It seems that a recording JVM makes the file anew when it
  starts, so all but the last write to a file that is gone. Each now has its own.
- The runner's cache had no linked classes, since the JVM links nothing in advance with an incubator module such as the Vector API.
  [It has them now](critical-path.md#a-second-look-at-the-compilers).
- G1, huge pages, two compiler threads and skipping verification gave the client nothing above the noise. Huge pages were slower.

## What was left

A profile of `roost scan` with the cache, as shares of its main thread:

| Share | Where | Change |
|---|---|---|
| 15% | picocli looks for Groovy's `Closure` class, which opens all 39 jars | Switched off |
| 27% | The JDK generates a class for each kind of annotation | Partly on another thread |
| 17% | The first `SecureRandom` and `Mac` | On another thread |
| 10% | protobuf's first message, which starts `java.util.logging` | On another thread |
| 3% | The first socket | On another thread |

`HeadStart` holds those threads. A resident process that runs commands for a thin client would remove nearly all the rest. It was
not built: it would be one more thing to start, upgrade and secure, for a tenth of a second.

A later look found `HeadStart` itself missing from the cache, as the rehearsal never ran it. Of a scan's 120 ms between `main` and the
logged job, 82 ms are picocli, a third of that in making annotation classes. Seven sets of JVM flags were tried, 20 runs each. Later
compiling had the best median, 168 against 196 ms, but the fastest runs differed by as much between flags that should not matter, so none was kept.

## A new jar's runners

Each jar gets its own runner JVMs. A one-file job started one for its map, and only then another, elsewhere, for its reduce. Now a
worker starts it on learning that it is a reducer's home. With a new jar each time, on 6 workers and 10 reserved cores of a busy machine, in turn:
1.68, 1.57, 1.60, 1.62, 1.41 and 1.26 s before, and 1.26, 1.11, 1.24, 1.15, 1.00 and 1.08 s after. That is still over the goal of 1 s.
Handing the warm runner to the jar would save the other start, but the next scan would be cold.

With 4 workers on those cores, a new cluster's first one-file scan took 0.63 and 0.64 s.

## A silent metadata node

A new command waited 3 s for each silent address ahead of a live one. Sending the request to several members would be safe, as commands
carry an id, but streams can't be raced. So the client races only connections: it gives each member 0.1 s, and calls the first that responds.
With the first two members frozen, `ls` took 0.83 and 0.84 s against 0.37 s with none, at a load of 130. A frozen leader that the others
still name costs 3 s as before.

## Costs

- A build takes about 20 s longer on the busy machine, and 140 MB more disk. `ROOST_TRAIN=no` skips the training.
- Memory fell a little, since the caches are mapped at their own address and so are shared. Private dirty memory of idle nodes, as
  medians in a cluster of 12 workers: worker 55 to 48 MB, runner 34 to 29 MB, metadata node 190 to 159 MB.
- With the parser's warm-up, an idle runner has 52 MB of private dirty memory.
- A cache is tied to its jars' times. If they change, it is skipped without a word.
- The JVM refuses the cache with a heap of 32 GB or more, as in a runner of 32 slots. That runner only starts more slowly.

## TLS in the commands' cache

Each command on a real cluster paid about 0.27 s to start TLS. The rehearsal ran on loopback, which needs none, so the cache held one of
the JDK's TLS classes. It now makes one call through a relay, and holds about 575. On a busy machine `ls` then took 0.66 and 0.50 s against
0.64 and 1.01 s, which is too noisy to claim a gain.

## The cache that had never seen a scan

A cluster's first one-file scans went from a median of 0.8 s to 1.1 s. I suspected the scan's new classes and phases. A runner's class-loading log showed the cause: its cache had the classes of
`stream` and almost none of the scan's. A worker has separate runners for shell commands, each wrote a record, and `bin/train` took whichever it found first. It now takes the largest, and the rehearsal also scans diseases.

The mean of a new cluster's first eight such scans, alternating on an idle machine: 1.05, 1.17 and 1.05 s for `88ea96df`, and 1.02, 0.97 and 1.07 s now.
