# Hung disks made the metadata leader run out of open files

**Found by** an independent model tester (`core7`).

**How it showed.** Two of five workers' disks hung under 900 saves a second. Within 20 s the leader had 20,000 files open, and exited.

**Cause.** Each save made three calls of its own to [witnesses](last-second-passes-unnoticed.md), and went on when one answered. A call to a hung worker that answers pings kept its connection for 20 s.
The three were also drawn without regard to racks, so one hung rack could supply all, and the save then waited 20 s and had no witness.

**Fix.** A worker gets one call at a time. The saves that come meanwhile share the next, which carries their latest index. Witnesses share as few machines and racks as can be.
A save still waits up to 20 s: a shorter stall would acknowledge saves on busy disks without a witness.

**Test.** `MetaNodeTest.savesShareOneCallToAWitnessWhoseDiskHangs`, `LivenessTest.noRackSuppliesAllWitnesses`.

**Cost.** None. Saves that waited together already shared the worker's write.
