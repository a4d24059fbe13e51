# One flipped bit on one worker ended all writes

**Found by** an independent model tester (`history`). The full disk was a lead of another (`limits`).

**How it showed.** One bit of a worker's `spent-ids` changed. After the next election every write was refused with "used up its block ids", whatever was restarted. Other damage to the file kept the worker from starting.

**Cause.** The file had no checksum. The leader took the worker's horizon as its floor and told it to all workers, which saved it. Also, a save that skipped a full disk counted as done, so a block could be acknowledged with its era on no disk.

**Fix.** The file has a mark and a CRC32C. A damaged one is ignored and written anew, since the worker's other disks and all other workers know the same ids. A file of the last release is still read, but its block horizon is
worked out from its eras, which must be in order. That also cures a cluster that was poisoned. Saves are counted for each disk, and a new block is refused if no disk could take its era.

**Rejected.** A bound on what the leader believes: no bound is both safe and tight.

**Tests.** `IdMemoryTest` flips each bit of the file, reads an old poisoned one, and fills the disk.

**Cost.** A new format for the file, which the last release can't read.
