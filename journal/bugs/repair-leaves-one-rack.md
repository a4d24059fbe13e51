# Three copies stayed in one rack, beside trash that could have made room

**Found by** an independent tester (a model). The release has it too.

**How it showed.** Two racks had three full workers each, and 70% of the data was in the trash. Two workers of one rack were destroyed. Repair purged enough for three copies and stopped, so an outage of the other rack made 12 of 71 files unreadable.

**Cause.** Only a group that lacked a copy was ever noted as lacking room.

**Fix.** `SecondRacks` notes a sound group in one rack if no live worker of another rack has room for it. The trash then gives way as for any stuck repair, after those that lack copies, and `status` and `fsck` name the obstacle.

**Test.** `RepairPurgesTest.theTrashGivesWayToACopyInASecondRack`, and `FsckCommandTest`. The tester's script still failed, since it stops waiting after 100 s, just as the second purge came. With a longer wait it held, after 130 s.

**Limit.** Such a group is not shared among several workers, so one must have room for all of it.

**The first form purged for nothing.** Another tester (a model) found that a group smaller than a block still stayed. The purge made room for the group, but the move waited for a worker that takes new files, which needs more. Both now ask `SecondRacks`. See `RepairPurgesTest.aSmallGroupGoesToASecondRackThatIsTooFullForNewFiles`.

**Cost.** On full disks, the trash can go early for a group that has all three copies.
