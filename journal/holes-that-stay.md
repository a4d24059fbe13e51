# Holes that stay, and why

A second look at the admitted holes in security. Three were closed: [revocations of the last seconds](what-a-restore-turns-back.md), [the marks of a large purge](bugs/large-purge-marks-late.md) and [tries with an ended credential](bugs/ended-credentials-unaudited.md). For those below, nothing was built this time. The earlier trials are in [confinement](confining-further.md) and [purges](what-a-purge-misses.md).

## No fix is possible

**A recovery from fewer than three current folders, five old folders, or a restore.** An acknowledged change lies on three metadata nodes. If all three copies are gone, the rest is the same, byte for byte, as if the change had never been sent, apart from what workers keep. They keep the index, so the loss is reported, and the revocations. To keep every change they would have to be members of the log.

**The page without a leader.** A node that has missed a withdrawal, and reaches nobody who has applied it, is in the same state as one in an outage with no withdrawal. It can refuse all analysts, which hides every outage from them and from their Prometheus, or go by its list. It then shows only the metadata nodes' states, since all else needs a leader.

**`tls=off`.** Without a key for the connection, nothing ties its later bytes to the handshake. Both ends must ask for it.

**An upgrade from format 6.** That log has no field for a maintenance or for a job's claim on its output, and its nodes stop at a field that they don't know. Format 7 has both, so the next upgrade is free of this.

## Weighed, and not built

| Hole | Idea | Why not |
|---|---|---|
| A jar takes every turn at a disk | A request that has waited 20 s goes without a turn | The known bug's test would pass, and the worker would get three requests a minute. The jar can also open the disk's files without any turn |
| A job writes to a later mount | The namespace's first process makes each new mount read-only | A job that tries in a loop wins the race |
| A stray copy names another's unsaved bytes | Drop the strays of blocks that another owner writes to | Real strays there would outlive their purge by 13 minutes. That gives up a promise of privacy to stop an analyst who could as well fill the disks |
| A power cut loses a second of audited reads | Sync the file of unlogged reads | Every open would wait for the log's disk, and a lost folder still loses them. The cost was not measured |
| A metadata node that was started by hand with another `--dir` is open to jobs | Look for it in `/proc` | A runner outlives that look, and a stopped node has no process. `meta.dir` in `node.conf` hides it |
| Purge marks count in no quota | Drop the oldest | An import would then bring a purged file back without a word |
| A job's id repeats, once in 100,000 losses that no reporting worker knows of | Skip 10^12 at every election | Ids would have 13 digits and more. A waiting client notices the other job already |
| `fsck` passes a small freed file on a disk without extended attributes | Refuse such disks | That stops running workers, for a report that is wrong only after a restore. A read of that file fails as it should |

The manual said that a job with long input names stops all freeing. That has not been so since format 6, and the page is corrected.
