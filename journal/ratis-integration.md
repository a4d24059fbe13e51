# What we use of Ratis, and what we replaced

We keep Ratis's elections, log files, commit rule and apply loop. The transport is ours, so that there is one port behind the secret and
votes can be gated. Reading the 3.3.0 source led to the other replacements. Unless the table says otherwise, a finding comes from that
reading and was not reproduced on stock Ratis.

| Finding | What we do |
|---|---|
| `ReadIndexHeartbeats` skips the quorum check if the commit index has not moved since the last one, so an idle leader that is cut off serves stale reads | Our own read index (`Reign`). Concurrent reads share one round of appends, and a follower's share one request |
| `AwaitForSignal` drops a signal that comes just before the wait, which can hold an entry until the next heartbeat | Our own sender (`Replicator`), which admission needed anyway. The apply loop keeps this race, at a cost of 100 ms at most |
| A leader checks its quorum only when no event has come for an election timeout | We check every 100 ms, and check for a stalled disk too. `StalledLogTest` covers the disk |
| No directory is ever synced | We sync the log's directory before a flush if its listing changed, and after votes and truncations. `strace` showed the directory sync between a new segment's creation and its first entry's sync. Real power loss was not tested |
| A heartbeat succeeds for entries that are not yet flushed | The follower refuses until they are |
| With no previous entry, the commit index sent is one too high | We compute it |
| Snapshot files are not synced, and are installed under a running log | We stream a RocksDB checkpoint, verify it, stop Ratis, replace state and log in one rename, and start it again |
| A write torn inside the preallocated zeros fails the checksum, and so the start | Ratis cuts the log there, and we refuse a log with a gap. Both are tested |
| A pause of 60 s closes the server and leaves the process | Turned off. A leader paused for 70 s rejoined and served a read. If Ratis closes for any other reason, the process exits |

RocksDB runs without its own write-ahead log, since the Raft log is one. The applied position is in every batch. The log is trimmed only
up to a finished flush, and a checkpoint is made only when a member needs one.

## Which of these are needed

Stock Ratis can't run over our transport, so each replacement was checked by giving it Ratis's behaviour, and running one test.

| Replacement | Changed to | The test that then failed |
|---|---|---|
| Read index | No quorum check, as Ratis does for an idle leader | `aLeaderThatIsCutOffServesNoStaleReadAndStepsDown` |
| Sender | Every follower's answer counts | `aMemberThatIsNotAdmittedCannotCompleteAQuorum` |
| Transport | Any member asks for votes and gives them | `nobodyServesWhileTheOnlyFullLogIsAway`, in 4 of 6 cases |
| Transport | A member stands while its log is being cut | `aMemberWhoseFlushIndexIsStaleIsNotElectedUntilItsDiskMoves` |
| Snapshots | One is taken as installed if the member has committed up to its index, as in Ratis's `SnapshotInstallationHandler` | `aMemberThatWasAheadOfARecoverySetsItsHistoryAside`, where the new history is the shorter: the member never caught up |

That Ratis doesn't sync a snapshot's files has no test, since it takes a power cut.

## What failed

- **One append in flight, with no separate heartbeat.** On a busy machine the test of a 32 MiB entry deposed its leader. Empty appends
  now fill any silence on a second connection. A test with a slowed link covers it.
- **Calling `onFollowerTerm` from the sender, as Ratis does.** A fault run logged a step-down that timed out after 5 s. That call takes
  the server's lock, which Ratis holds while it waits for the senders to end. It now runs on another thread, and the next run had none.

## Timings (indicative only)

Five JVMs and the driver shared 32 cores and one disk with unrelated builds. The load average was 13 to 27, and up to 75 in the last
column. Commands were 80 bytes, and each rate is from one run of 2 to 5 s, with the JIT still at work.

| | Proposals through Ratis's thread pool (two runs) | One proposer thread, senders woken per batch | The same, at load 55 to 75 |
|---|---|---|---|
| One client, p50 | 5.3 and 3.7 ms | 4.0 ms | 17 ms |
| 64 clients | 1,930 and 1,860/s | 3,160/s | 750/s |
| Read on the leader, p50 | 1.8 and 1.4 ms | 1.5 ms | 7 ms |

A read is two loopback round trips and no disk, and a sync took 0.16 ms, so these figures seem to be mostly thread wake-ups. The aim of 2
to 3 ms for one client was not shown, and needs a quiet machine. I blamed the first column on waking four senders per entry, from a
profile. But the same frame led the profile after the change, so the gain may come from dropping the thread pool instead.

| | Two runs, load 13 to 75 |
|---|---|
| Gap in writes after `kill -9` of the leader, 10 trials | 1.3 to 2.2 s |
| The same after `SIGSTOP`, one trial | 3.1 s, which is the client's timeout |
| Bulk load, 2,000 keys an entry, each looked up first | 210,000 and 144,000 keys/s |
| Scan on one thread | 2.1 and 2.0 million keys/s |
| A 32 MiB entry | 0.6 to 1.4 s |
| A wiped member caught up, with 6.4 million keys, JVM start included | 4.1 s |
| Restart of all five after `kill -9`, same state | 4.3 s |
| RSS: idle, and after loading 6.4 million keys | 170 to 210 MB, and 620 to 720 MB |

Of the idle memory, 32 MiB is Ratis's write buffer, which must hold the largest entry. Nothing was run at 100 million keys: the memory
bound there rests on the cache and write-buffer limits.

Not tried: several commands in one Ratis entry. It would spread Ratis's cost per entry, but a crash could then fall inside an entry.
