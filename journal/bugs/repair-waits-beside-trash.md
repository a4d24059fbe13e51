# A repair waits beside a trash that has the room

**Found by** an independent model tester (`operator10`).

**How it showed.** Four small workers held 115 MiB of files and 100 MiB of trash. Seven repair delays after one died, 179 of 230 blocks still lacked a copy.

**Cause.** `Repair.targetsFor` needs room for a whole group, about 80 GB at the brief's size. `Shortage.of` takes from the trash only when most workers are under 16 GiB, as the manual said.
Also, a group's size was the largest that any holder had reported, the dead one included. So a purge by hand didn't shrink it for that leader.

**Rejected.** Counting a repair that fits nowhere as a shortage. A running job's shuffle can take that room for an hour, and a total doesn't say on which workers the trash lies.
So it could purge removals that the manual promises to keep, and gain nothing. That is for good, whereas the repair waits for a day at most. Moving part of a group would be exact, but groups don't split.

**Fix.** `Standstill` times how long a due repair has had no target while nothing could bring room. `RoomForRepair` then reads the trash's extents, and takes the oldest removals that free enough
on one target or in the group, less those that turn out to be spare. A group's size goes by its working holders.

**Test.** `RoomForRepairTest`.

**Cost.** While a repair is stuck, the leader reads the whole trash every three minutes. Each round is sure to serve only one group, and a smaller one may take the room first.

**Left.** A cluster that always runs a job never qualifies. Nor does a drain, which keeps three copies and says what it needs. Files under 8 KiB count as returning nothing.
