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
