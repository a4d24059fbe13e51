# What the testers of the first fixes left open

Three testers, all models, tried `82908b40` and found 13 new bugs, which are fixed. Six more then read the fixes and tried them on real processes, and found 30. So a fix's first form was seldom whole, and several broke something.
The machine was very crowded, and most causes were only read. This lists what is still open, with the likely cause. [Changed tests](changed-tests.md#with-format-8) has their verdicts on the tests.

## Wrong answers

Those that they showed are fixed. Matched sets were not checked: two scans of 12 diseases with hundreds of levels were too slow to finish.

## Wrong bytes, and leaks

| What | Cause |
|---|---|
| `each` saves the file of a background process that was killed, or that detached itself | It never learns that process's status. A subreaper should cure both |
| `each --resume` misses a program that a script without `#!` names, or that a variable does | Only plain words of scripts with `#!` are followed |
| `import` saves a stalled `scp` beyond the source's first 10,000 names | Only `UnfinishedFiles.amongFirstFiles` asks for a lease |
| A link that is switched to an older file of equal size and time is missed | A file without a stored ctime is never given one while it is unchanged |
| A job reads a disk that is mounted after its worker's start, if the mount point held a file | `LostDisk.lookUp` picks the missing folder, so nothing is covered |
| A reader that keeps retrying keeps a revoked file's pages | `CachedPages.takePages` waits for a moment without requests, and refused ones count |
| `upgrade finish` repeats a revocation that a recovery in format 7 lost, over a later share | Workers keep it for good, and `LostRevocations` logs it however late |

## Failures and waits

| What | Cause |
|---|---|
| Hundreds of large writes at once use up a client's memory | [Writes have no turns](bounded-calls.md#left) |
| Rivals all win a put of a folder's key with `If-None-Match` | `ObjectChanges.mark` notes the touch only for an implied folder |
| A read lease fails another program's non-blocking open, 59 times in 1.7 million | It is held until the close |
| A first night that dies raises no alert | `RoostNightStopped` has no case for an absent `news` |
| Two machines behind one proxy count as one, so the slower clock gets 503 | `Successions` goes by the address. Only read |

## Unexplained runs

- `job-too-big` failed once at a load of over 200: its first job had not ended in 60 s. On that crowded machine it later took 43 and 58 s.
- `worker-without-workers` stalled three writes for 11 s of 10, on seven cores at such a load. It then passed twice on fifteen, which is no pass of that run.
