# A stopped attempt's output cost the trash

**Found by** an independent tester (a model), as a lead.

**How it showed.** On three disks of 400 MiB with ten removals of 8 MiB, a map was killed when it had written 200 of its 229 MiB. The next attempt filled the disks. Five removals were purged within 22 s of the kill, though five times their room returned as soon as theirs.
[A backup attempt](backup-of-a-waiting-writer.md) then cost the other five.

**Cause.** The keeper waits for garbage that workers report. A stopped writer's blocks become garbage only after two leases, a minute by default, and the keeper decides in 8 s. That goes for any writer.

**Fix.** `AbandonedBlocks` counts blocks that hold no file's bytes and that nobody has renewed for 6 s, until 8 s after their release. They count as garbage on their holders, so the keeper waits once in place of a purge. A new leader finds them too.

The same job then succeeded in 167 s with no purge, and in 26 s without the kill. A `put` that was killed and repeated purged nothing either.

**What failed.** The first version looked up a released block's group, but a group with nothing else in it is forgotten at once.
Having the scheduler report its stopped output was rejected on paper: it knows no `put`, and a new leader forgets it.

**Test.** `TrashKeeperTest.whatAStoppedWriterLeftIsComingBeforeTheWorkersKnow`.

**Cost.** The leader doesn't know a block's length, and counts it as full. So a purge that is needed may come one round late, which is three minutes by default. Writes wait meanwhile.
Abandoned bytes in a block that a saved file or a live writer shares are not counted.
