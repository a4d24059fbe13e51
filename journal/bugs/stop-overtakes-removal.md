# A worker's stop could overtake the removal of an ended job's map output

**Found by** CI, where `ShuffleTest` once waited a minute in vain for empty disks. The cause was only read, and not reproduced.

**Cause.** A job's end started a thread to remove its folder. If the worker stopped before that thread ran, the removal was refused, and the files stayed until the next start.

**Fix.** The removal is counted at once, so a stop waits for it.

**Test.** No new one. Every case of `ShuffleTest` ends with that check, and meets the race only by chance.
