# One disk that took no new file stopped all of a worker's writes

**Found by** an independent model tester (`core9`), by reading. A unit test showed it.

**Cause.** A write waits until its era is in `spent-ids`, which is replaced by way of a new file on each disk that has room. The first failure ended the save.
A disk without inodes has room and passes its probe, so every save failed, and so did every witness's if that disk came first.

**Fix.** Such a disk is passed over like a full one, and tried again each second. A save fails only if no disk has it.

**Test.** `IdMemoryTest.aDiskThatTakesNoNewFileHoldsUpNoWrite`.

**Cost.** As with a full disk, an era may be on only some disks for a while. A block whose turn falls on that disk still fails, and its writer moves on.
