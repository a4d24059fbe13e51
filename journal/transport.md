# Transport: JDK sockets, one connection for each conversation

## Problem

Every node and the command line need RPC and bulk streams. A scan of the `small` shape has to finish in under a second,
client start included, and 600 workers have to fit on one test machine.

## Options

The figures are from the spikes made before the project began (6 shared cores, loopback), not from Roost's code.

| | Netty epoll | grpc-java | JDK sockets, virtual threads |
|---|---|---|---|
| Start with an AOT cache | 115 ms | 147 ms | 48 ms |
| Resident memory | 63 MB | 84 MB | 51 MB |
| Read, check and send, per core | 1,900 to 2,400 MB/s | 1,300 to 1,500 | 2,700 |
| `sendfile` | 3,100 to 6,100 MB/s | not possible | spins when the reader is slow |
| Small calls a second, 64 connections | 127,000 to 142,000 | 57,000 to 63,000 | 72,000 to 83,000 |

The spikes recommended Netty, for `sendfile` and the call rate. Neither matters here. A bad copy must never be served, so the
server reads and checks every byte, and `sendfile` is out. The control plane makes a few calls per task, far below either rate.
What is left favours plain sockets: 67 ms of every command, and the fastest checked reads.

## Multiplexing or not

One connection per pair of nodes needs flow control for each stream, or one throttled block read stalls the heartbeats behind it.
With a pooled connection for each conversation, TCP is the flow control, closing the socket is cancellation, and protocols read
as straight-line code. The price is more sockets, so the idle pool is capped (192 a process) and the shuffle caps its fan-in.

Blocking sockets have no write timeout. One watchdog thread closes stalled ones. It counts its own rounds rather than read a
clock: otherwise a process that wakes from a pause would time out every peer at once.

Every connection starts with a mutual HMAC challenge, so the secret never travels. Raft runs over the same transport, which
gives its port the same check.

## TLS

`SSLSocket` would have been shorter, but it takes byte arrays and makes a system call for each 16 KiB record. We drive `SSLEngine`
instead: four or five records a call, on the caller's buffers, with large buffers borrowed only while bytes flow. Only that was built.

The surprise was the compiler. Workers and commands run with C1 alone, because their hot loops are intrinsics. But the AES and
GHASH intrinsics exist only in C2. One stream of 1 MiB messages between two addresses, both ends in one JVM, on 10 cores of a
busy machine, one run each (indicative only):

| | MB/s in the first 16 MB | Later | CPU seconds a GB, both ends |
|---|---|---|---|
| Plain, C1 | 1,573 | 2,413 | 0.8 |
| TLS, C1 | 29 | 38 | 52 |
| TLS, default tiers | 57 | 810 | 5.2 |
| TLS, the ciphers' thresholds scaled by 0.003 and all others raised | 259 | 1,578 | 2.0 |

The last is `machines.options`. C2 also means profiling code in every other method, which the local cluster's commands had been
tuned to avoid, and the choice can't be made once the JVM runs. So the launcher makes it, from the client file's first line.

We expected resumed sessions to make handshakes cheap. They skip the signature but not the key exchange, which is plain Java and
led the profile. A new connection cost 15 ms of CPU for both ends at first and 5 to 8 ms after a thousand, against 1.4 ms without TLS.
Offering one group rather than two is all that we could take off. The rest has to come from keeping connections.

`bench/tls` measures a whole cluster. With 1 GiB in 5,000 files, 17 nodes on 10 cores of a busy machine and no start-up caches,
one run each (indicative only):

| Seconds | First `put` | Second `put` | Scans 3 to 5 | `get` | `ls` |
|---|---|---|---|---|---|
| `tls=off` | 4.5 | 2.9 | 1.9, 1.6, 1.5 | 2.0 | 0.48 |
| `tls=on` | 8.5 | 5.3 | 2.3, 2.2, 1.9 | 3.0 | 0.76 |

A `put` encrypts each byte three times, and here all hops share the same cores. A scan reads locally, and encrypts only its shuffle
and output. The start-up caches are trained on a local cluster, so they hold none of TLS's classes. On an idle machine
the client's start was the largest cost, 0.27 s a command. A cache trained with TLS is the next thing to try.

## A relay on the same machine

"Plain on loopback" was the first rule, and on paper it has a hole. A fetch names the holders to read from, so an analyst can send
a worker to a port that their job listens on. The job passes the handshake on to a real node, and then owns a plain connection with a
node's role. So each greeting names the server's address as that end sees it, the proofs cover both greetings, and ends that
disagree must use TLS. It also gave the tests a way to get TLS on loopback: put a relay in between.

## What TLS cost at `8206a0a`

On an otherwise idle 32-core AMD EPYC VM: 4 racks of 3 workers, each node in a network namespace of its own, with 1 GiB in 5,000 files.
Three runs each, alternating, in seconds with the command's start. The program was that commit's `bench/tls`.

| | `tls=off` | `tls=on` |
|---|---|---|
| `ls` | 0.25, 0.21, 0.22 | 0.53, 0.48, 0.48 |
| First `put` | 2.85, 2.41, 2.50 | 3.24, 3.47, 3.31 |
| Second `put` | 2.39, 1.97, 2.01 | 2.36, 2.53, 2.57 |
| Its CPU, all processes | 36.8, 17.5, 17.4 | 32.5, 33.5, 32.3 |
| First scan | 1.70, 1.70, 1.53 | 1.85, 1.91, 1.81 |
| Fifth scan | 0.62, 0.57, 0.60 | 0.93, 0.87, 0.85 |
| `get` | 1.76, 1.22, 1.27 | 2.14, 1.76, 1.75 |
