# After lost changes, workers freed the only bytes of the lost files

**Found by** the project's own review, with two kin: a job's id could come again, and a worker whose ids came again had to be emptied whole.

**How it showed.** All five metadata nodes started on old folders, or recovered from too few. Nothing said so, and one delete delay after the next write the lost files' bytes were gone, even if a newer folder turned up.

**Cause.** Workers remembered ids only so that they would not be used again. A new era makes garbage of everything below it. A job's id had no witness if no worker had reported, and a clash of eras was settled for a whole worker.

**Fix.**

- Workers report their highest era, and the last index that a leader called applied. If a new leader's log lacks either, it logs that changes were lost. Workers then delete nothing until `roost meta resume`, which also records how far the lost ids went, so that a late worker doesn't raise the alarm again.
- A job that is submitted while most workers have not reported skips up to 10¹² ids at random.
- A worker whose era clashes moves only the blocks of the lost part to `set-aside/` at its next start, and drops its kept shuffles, which know files by their blocks.

**Rejected.** The freeze of a restore. It would cancel jobs and stop all writes until an admin comes, and keeping the bytes needs neither. Since writes go on, the resume moves a group only if its holders have none of it.
Saving the index before each ack would catch the last second too, for a sync on every disk with every block.

**Later.** Workers hear of a commit only with their next report, so a recovery that lost just the last second passed unnoticed. Now every recovery holds deletion until the resume.
And a leader's first answer to a worker named a horizon below the skip that was due, so a job of its first second had no witness. The answer now covers the skip.

**Later still.** The loss of only the last second [now shows too](last-second-passes-unnoticed.md).

**Left.** A job's id without a witness is kept from repeating by chance, not by proof.

**Tests.** `LostChangesTest` on real processes, `IdsTest`, `IdMemoryTest` and `RelocationTest`.

**Cost.** One small synced write on each disk every 5 s while the log grows. No space returns until the resume.
