# A repair waits beside a trash that has the room

**Found by** an independent model tester (`operator10`).

**How it showed.** Four small workers held 115 MiB of files and 100 MiB of trash. Seven repair delays after one died, 179 of 230 blocks still lacked a copy.

**Cause.** `Repair.targetsFor` needs room for a whole group, about 80 GB at the real cluster's size. `Shortage.of` takes from the trash only when most workers are under 16 GiB, as the manual says.

A group's size was also the largest that any holder had reported, the dead one included, so a purge didn't shrink it for that leader.

**Considered at first.** Counting a repair that fits nowhere as a shortage. A running job's shuffle can take that room for an hour, and the leader doesn't know on which workers the trash lies.
So it could purge removals that the manual promises to keep, and gain nothing. That is for good, whereas the repair waits for a day at most. Moving part of a group would be exact, but groups don't split.

**Built, and undone** (`372fd17c`). After three quiet minutes the leader purged the oldest removals whose bytes would let one stuck repair start, and none if they wouldn't suffice.
An independent model tester (`operator14`) made it purge for nothing in two ways: when a worker came back with room that was about to be freed, and when the rack's cache had only borrowed the room. It also took one removal too many.
A purge is for good, while a block that is a copy short still has two, so the old bug is the smaller one.
The undoing also took back a smaller change. By reading, a leader goes by a dead holder's last report of a group's size, so it misses that a purge has shrunk the group.

**Fix.** [Repair without room for a whole group](../repair-without-room.md).

**Tests.** `SpreadingTest`, `RepairPurgesTest`, and two cases of `ReconcileTest`.
