# Tries at overload, and at two unexplained events

All ran on real processes, with five metadata nodes, on four cores of a busy machine. None changed any code.

## Queues under overload

Three workers had disks throttled to 4 MiB/s. For 30 s, each thread of two Java clients saved files and read them back. The files had 16 KiB, and one in fifty 1 MiB. One run each, on the same cluster:

| Threads | Files | Slowest save and read, s | Peak MiB of a metadata node | Of a worker |
|---|---|---|---|---|
| 0 | | | 198 | 119 |
| 100 | 2,052 | 8 | 237 | 131 |
| 1,000 | 3,849 | 30 | 279 | 161 |
| 5,000 | 5,506 | 67 | 288 | 179 |

No call failed, every file read back right, no node exited, and `fsck` was healthy. So the senders were slowed, and the nodes' memory hardly grew.
The clients' own limits may have held most of the queue. Thousands of separate clients were not tried.

## One failed call on 600 workers

It failed [while three machines were lost](six-hundred-workers.md). It was probably a `close`: three kinds of call share one period, and the saved result has 4,137 writes, 4,136 reads and 4,135 closes.

The same client ran beside nine workers in three racks. Three were paused at once, or 2, 4 or 8 s apart, for at least 40 s. In eight such rounds, none of about 40,000 calls failed, 5,000 of them closes. No job ran.
The cause is still unknown. Three dead machines are one more than the guarantees cover.

A ninth round gave no verdict: its paused workers were not listed two minutes after they were resumed, and its logs were not kept. The shell that had started the script ended during that pause, which may explain it. Both repeats of that round passed.

## Reads from disk in some first nights

Workers [read 1.4 to 2.3 GB in three first nights, and nothing in a fourth](outlines.md), by the kernel's count for their processes.
Four workers with shuffle buffers of 4 MiB scanned 96 MB five times, without reuse. Before the third and fifth scans, their files were dropped from the page cache.

They read 27, 41, 4, 0 and 1 MB, and all scans succeeded. So the figure varies here too, and my guess that it shows input which had left the cache was wrong.
The cause was not found. It can cost only time.
