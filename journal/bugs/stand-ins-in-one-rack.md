# Stand-ins left blocks in one rack, and were replaced during their maintenance

**Found by** two independent model testers (`lastcopy`, `copies`).

**How it showed.** After disks were lost in both racks, a quarter of the frames lay in one rack for a whole refill, and that rack's outage made every file unreadable. And a stand-in that `roost maintain` had let stop was replaced within 20 s.

**Cause.** `Cover` and the workers counted machines and not racks, and such a group was called covered, so its refill got 4% of a busy disk. `Cover` also asked only whether a stand-in was working.

**Fix.** A part is filled until each block is on three machines and in two racks. To a worker of another rack, a manifest counts three copies in one rack as two, so workers of the last release fetch them too.
A stand-in that is excused keeps its place, and a member that may be back soon keeps its rack's.

**Tests.** `GivingUpCopiesTest.aMissingRackIsRepairedLikeAMissingCopy` and `aStandInIsNeitherReplacedNorDismissedInItsMaintenance`.

**Cost.** Such blocks have four copies until the refill ends.
