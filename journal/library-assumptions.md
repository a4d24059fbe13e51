# The code's assumptions, checked against their sources

The code that leans on Ratis, RocksDB, Linux's syncs, the JDK's TLS and the VCF and BGZF formats was read beside those sources, by a
model that had written none of it. Everything here comes from reading, unless a test or a run is named. Each named test failed on the
code before its fix.

## Sources opened

| Subject | Source |
|---|---|
| Ratis 3.3.0 | The sources jars: `SegmentedRaftLog`, its worker and output stream, `BufferedWriteChannel`, `ServerState`, `StateMachineUpdater`, `VoteContext`, `AtomicFileOutputStream`; parts of `RaftServerImpl`, `LeaderStateImpl` and `RaftLogBase` |
| RocksDB | Parts of the 11.8.1 Java sources. `checkpoint.h` and the flush commit in `memtable_list.cc` from its repository, not at that tag |
| Linux | `fsync(2)`, `fallocate(2)` |
| JDK 25 | `SSLEngineImpl`, `KeyUpdate`, `UnixFileStore`, `java.security`; `SSLContextImpl` and `SunX509KeyManagerImpl` searched for date checks |
| VCF | The sections on header lines and data lines in 4.2 and 4.5. Those of 4.3 and 4.4 were not opened |
| BGZF, gzip | The SAM specification's block layout, `libdeflate.h`, jlibdeflate 0.1.0. Of RFC 1952, only a copy of its section on compliance |

## Fixed

| The code assumed | In fact | Fix | Test |
|---|---|---|---|
| An entry at or below Ratis's flush index is on disk | The index falls only when a queued truncation runs, and a repeated append of cached entries waits for nothing. After a disk stall of 30 s, a follower acknowledged entries that it had only in memory | No append that names entries is served until the last has ended | `StalledLogTest` |
| A backup's group id tells histories apart | Two restores of one backup reuse terms and indexes. A folder from the first was admitted to the second, with another state | Each restore draws an id. Restoring on two nodes now stops both, with a message | `RestoreTest` |
| After a restore, the largest copies of a group are the best | Garbage and newer blocks counted. Three large stale copies would displace those that had the files, which `resume --anyway` would then free | A worker counts only bytes that the restored manifest calls live | `ReconcileTest`, for the count. The loss itself was not staged |
| Only the process that saw a sync fail needs to distrust the page cache | A descriptor opened later gets no error. A restarted worker verified cached frames and called the copy whole | The repair marker's length records the failure | `ReconcileTest` |
| Syncing a file, or one parent, is enough | Each new folder's entry needs a sync. `roost init` synced no folder, and a worker only one level above its own | `Syncs.syncWithParents` | None: it takes a power cut |
| libdeflate uses all its input | It stops at the stream's end. A BSIZE that reached the end of a later block with the same CRC and length dropped the blocks between, if one task read them. Any two empty blocks match, and `cat` leaves those inside a file | The bytes consumed must be all | `TextInputTest` |
| Unknown gzip flags are harmless | RFC 1952 requires an error | Refused | `TextInputTest` |
| Alleles are equal if their bytes are | Bases have no case. A batch in lower case got its own rows, each with only some of the samples | Alleles made only of bases become capitals in the shuffle key | `GenotypeRulesTest` |
| A reference block has END | In 4.5, END is optional, and LEN gives the length | Refused with either | `GenotypeRulesTest` |

## Held

**Ratis.** The last entry before any other log task is always synced, so the errors that closing a segment swallows hide nothing. A failed
write or sync reaches `notifyLogFailed`. An error in a truncation is ignored, but the next write then closes the server. Commits never pass
the leader's own flush index. A vote is synced and renamed before the reply, and we sync the folder. Readiness means that the term's first
entry has committed, so the commit index is a safe read index. An append can't carry a later term than its sender's. Purging stops at the
index that `Trimmer` gives, which it reads before the flush that it waits for.

**Restore.** No way to wrong bytes was found but the one below. New ids skip the old, open blocks are sealed before any commit is
allowed, and while frozen no delete or punch falls due. `fsck --files` reads a doubtful file before it names it.

**RocksDB.** One column family's flushes are recorded in order, so a crash leaves whole batches. A checkpoint flushes first, and gets the
absolute path that it needs. Cursors check `status()` at their end, and close before their bound, snapshot and database.

**Syncs.** A replica's syncs are chained on one descriptor, and both folder levels are synced before the first acknowledgement. Renames
follow a sync of the file and precede one of the folder. A punch keeps the length and zeroes only its range, so it needs no sync.

**TLS.** Messages carry their lengths, so a cut is an error, and close_notify is not needed. Partial records are kept until whole. No code on
RPC's path checks expiry. One run with keys renewed every MiB, in place of every 128 GiB, passed 480 connections from 8 threads, 100 echoes,
and 250 MiB one way with and without small replies.

**VCF.** Leading phase marks, any ploidy, dropped trailing fields, empty fields, several ALTs and CRLF are read as specified.

## After 0058348

A second model read what had changed: the guard on Raft's votes, pings, detours and kept connections, the disk queue's calls into the page cache, and the new syncs.
No code that uses RocksDB had changed, and no code of Roost's calls Netty. It opened Ratis 3.3.0's `RaftServerImpl.appendEntriesAsync` and `LeaderElection.waitForResults`, and the
closing of JDK 25's `SocketChannelImpl`. Of Linux it opened `posix_fadvise(2)`, the headers' constants, and excerpts of `sync_file_range`, `file_fdatawait_range` and `can_do_mincore`
from several kernel versions.

| The code assumed | In fact | Fix | Test |
|---|---|---|---|
| A node answers a ping from the address that was pinged | A socket on `0.0.0.0` answers from the address that the route picks, and a connected socket drops that. Such a node looked dead whenever it was slow | The caller's socket is not connected. The nonce and the proof already tell a true answer | `LivenessTest` |

These held:

- Ratis changes its log outside the server's lock, and on another thread, so an election can begin meanwhile. The flag that forbids it is set before the call, and cleared only once all of that append is done.
- Closing a socket from the watchdog doesn't wait for its reader.
- `sync_file_range` makes nothing durable, and each user syncs afterwards. It may use up the report of a failed write, so repair records its failure as it does a sync's.
- `mincore` tells the truth only about files that the caller owns or may write. Runners have the worker's user.
- A kept shuffle syncs its files but not their names, so a power cut can lose them. That costs only decoding, and `later-nights` cuts the power.

## After 939f4c9

A tester showed that two of the assumptions above were wrong, so a third model read Ratis's sources again: `RaftServerImpl`'s votes and appends, `LeaderElection`, `VoteContext`,
`FollowerState`, the log's worker, reader and segments, and `RaftStorageImpl`. RocksDB's were not opened.

| The code assumed | In fact | See |
|---|---|---|
| Forbidding an election during an append covers the unlocked change of the log | A vote could fall there too | [A vote during an append](bugs/vote-during-append.md) |
| Only workers need to distrust the page cache after a failed write | So does the Raft log | [A failed write](bugs/failed-log-write-forgotten.md) |
| An error that the log's worker ignores harms nothing | A failed trim, or a crash in a truncation, left files that the next start refused | The same |
| The file system orders a truncation's steps | Nothing rests on that now. The synced mark is lowered first, and a start drops whatever doesn't follow on | The same |
| The term's file is never behind the log | Ratis goes on after a failed write of it | The same |

`LeaderElection` locks a wrapper, not the server, so opening a term can race with a vote. Each order ends with the election shut down or the vote void, with one exception that was left:
an election thread that stalls for over a second just before it takes office, while its node votes and then stands again, would take office in the wrong term. That is [now fixed](bugs/stalled-election-leads.md).

## After 3ae707c4

A model read Ratis's `LeaderStateImpl`, `FollowerInfoImpl` and `LeaderElection` for the assumptions that came with notaries. RocksDB's sources were not opened. These held:

| The code assumes | Why it holds |
|---|---|
| A leader commits nothing beyond the match indexes that it is given | `updateCommit` uses only those and its own flush index. Their other writer is in the appender that `Replicator` replaces |
| Any thread may report a match, with the next index far ahead | The match is an atomic maximum that is never compared with the next index. The report only queues an event, under the queue's lock |
| Ratis logs its own entries only as a term begins | The others are for changes of configuration, which Roost never makes, and commit indexes, which are switched off |
| A folder without `.sst` files may be taken for a new database | Roost writes without RocksDB's log, so such a folder holds no state |

**Heartbeats during a snapshot's installation** are answered in the term in which it began, though Ratis's timer may have raised that. This is no bug.
Until the installation ends, the node gives no vote, takes no entry and logs no command. So a later term can commit only on three other nodes, and one of those is needed to confirm the old leader's read.
Nor can the node lead to any effect. Before the swap it lacks a committed entry, and can't win. After it, it has only what the old leader had applied.

## Left as it is

- In that TLS run, bulk in both directions at once timed out: a reader that owes a key update waits for its writer, at both ends. With
  the default key limit it passed. No stream of Roost was found to do that. The class says so now.
- A node that is elected while its own truncation is stalled could count its stale flush index. Its vote must first be synced to that disk.
  That was wishful: with only the log's writer stalled, it was elected and acknowledged an entry that two of five held. It now asks for no votes while an append is pending.
- Ratis does not sync a truncated segment's length. We sync its rename, and count on the file system's journal for the order.
- A second restore skipped the same million ids as the first, if no worker that answered had a block from between them. An absent
  worker's block could then meet its id again. The gap now varies by up to another million, which makes that unlikely, not impossible:
  it takes two restores, `--anyway`, all of a group's holders absent, and about one chance in a million for each of its new blocks. [Eras](ids.md) have closed this.
- A record with ALT `.` and END, or with `<*>` beside a real ALT, was read as one site, though some callers mean a reference block ([now refused](bugs/block-beside-real-alt.md)). A contig
  whose name starts with `#` is legal, and its records are skipped as comments.
- `cat` of BGZF files, cut exactly after an inner end-of-file block, looks whole to any reader.
