# The Hadoop connector

Spark could only read Roost, through S3 and with no locality. A Hadoop file system must run inside Spark's JVM, and Spark 3.5 and 4.1 don't run on
Java 25, which the client needed.

## One client for Java 17 and 25

| Option | Verdict |
|---|---|
| A second, smaller client | It would repeat pipeline recovery and hedged reads, which are the hard parts |
| The connector compiles the client's source again, with a few files swapped | A change to the client would break only in a module that its author seldom builds |
| **`wire`, `folders` and `client` are compiled with `--release 17`** | About 70 files changed, mostly by a line. The compiler now refuses what 17 lacks |

Three things that nodes need are called by name: virtual threads (once, for a factory), and the TLS exporter and named groups (once a handshake).
Before Java 24 the client uses platform threads, since it waits inside `synchronized`. `throttle` needs native calls and stays on 25. The client
used it outside workers only for two empty methods, which are now `RackBudget`, so the jar leaves it out.

## TLS

Each end signs a value exported from the TLS session, and the JDK gives that only from 25.

| Option | Verdict |
|---|---|
| Sign the certificate's hash (RFC 5929) | No library, but whoever has the TLS key could then stand in the middle. Not built |
| Sign a hash of the handshake's bytes | No library, but a construction of our own, and a new protocol. Not built |
| **Bouncy Castle's TLS client, in the connector only** | The same protocol and guarantee. The jar is 14 MB |

Records are still encrypted by the JDK's AES. A prototype read 535 MiB/s this way on 17, against 622 with the JDK's TLS on 25.
Loopback skips TLS, so the tests set `fs.roost.tls.always`.

## Replacing a file

Removing and then creating would leave a moment with no file, and could trash a file that somebody filled after we saw it empty. So `NamedFile.replaces`
lets the log entry decide. It is on the file and not the command, so that small files still share commits, although Hadoop asks to overwrite nearly
every one. An empty file skips the trash. The trash knows a removal by its entry's index, so an entry trashes one file at most. A shared commit with two
is refused, and the client then commits them apart, as it does for a taken name.

## Reading and listing

Neither choice has been measured alone.

- The client reads 8 MB or more ahead after each seek, which for Parquet is mostly columns that nobody wants. The connector begins to read ahead after
  8 MiB of straight reading.
- Spark asks for each file's locations in a call of its own, unless the listing holds `LocatedFileStatus`es. A listing of more than 32 files does.

## Results

Hadoop 3.5.0's contract tests: 193 pass, and 5 are skipped (3 need bulk deletes of several paths, and 2 need an open file to be visible). They run with
`fs.roost.overwrite=true`; without it, 4 fail that overwrite a file with bytes. With its cluster, the module builds and tests in 45 s on 8 busy cores.

`hadoop/spark/check` has five hosts, so chance alone would put 60% of tasks beside their data. With Spark 4.1.2 on Java 21, 300 of 300 were, and no task
failed when a worker and the leader were killed during an append. With Spark 3.5.10 on Java 17 it was 298 of 300, and none failed.

**Large Parquet is still slower than on HDFS.** Spark 4.1.2 wrote and read 384 MB with six threads, on three nodes of each system, over loopback without
TLS. The systems took turns, after one round of warming up. The machine was overloaded, so trust only the ratios, and those roughly. HDFS does not sync.

| | Roost, s | HDFS, s | Ratio of the sums |
|---|---|---|---|
| Read, a page at a time | 1.09, 0.93, 0.94 | 0.63, 0.53, 0.41 | 1.9 |
| **Read, in sweeps where one call asks for 2 MiB or more** | 1.24, 0.77, 0.63 | 0.74, 0.61, 0.45 | 1.5 |
| Write, in those six rounds | 2.76, 2.69, 2.61, 3.15, 2.41, 1.84 | 2.84, 2.44, 1.82, 2.75, 1.63, 1.72 | 1.2 |

The rest of the gap has not been profiled.

**Many small files are slower too, where the target is twice as fast.** Spark 4.3.0 read text files of 4 KiB with six threads, on four nodes of each system, in turns, at a load of 110 to 200 on 32 cores.

| | Roost, s | HDFS, s |
|---|---|---|
| 9,460 files, three rounds | 44, 21, 21 | 21, 10, 13 |
| 94,600 files, once, beside other benchmarks | 433 | 140 |

HDFS lost its pipelines while it was filled, so there are not quite 100,000. The likely cause of the gap, not profiled: each open is a look-up that asks a quorum, and a task opens one file after another.
A cure would be for an open to look up the next names of its folder too, and to fetch their bytes, which lie side by side. Each later open would still have to be linearizable and audited.

## Two analysts and one table

A second writer's job added its rows and then failed on `_SUCCESS`, which was the first writer's. Now any writer of the folder may replace an empty file by an empty one, and somebody who may not write fails before the first row.

Two wrong guesses, both now in the manual:

- The jar's service file is not enough with `--jars`: Hadoop has listed its file systems before Spark adds the jar.
- At first 0 of 300 tasks were local. A standalone Spark worker goes by its IP address unless it has `SPARK_LOCAL_HOSTNAME`.
