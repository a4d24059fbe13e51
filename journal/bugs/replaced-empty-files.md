# A replaced empty file escaped purges, and changed hands

**Found by** two models that tested the release.

**How it showed.** It kept its name in snapshots after a purge of its path. A writer who put an empty file over another's empty file owned it, and could then fill or delete it.

**Cause.** An empty file skipped the trash, through which a purge finds what snapshots show. Between two empty files no owner was checked, so that a second analyst's Spark job could mark a table.

**Fix.** It goes to the trash. At first it did so only if a snapshot showed it, which left the guarantee untrue. Another's empty file stays as it is if the new one is empty and has the same headers, and otherwise the write is refused.

**Test.** `SnapshotsTest.aPurgeTakesAReplacedEmptyFileOutOfSnapshots`; `ReplaceTest.nobodyTakesOverAnothersEmptyFile` and `theOldFileGoesToTheTrashEvenIfItIsEmpty`.

**Cost and limits.** This holds from format 6. Another's mark keeps its old time. One command can put only one file in the trash.

**The fix had a bug.** Each append by Spark left an old `_SUCCESS` in the trash, and an independent tester (a model) filled a quota of files with them. Now an owner's empty file stays in place of an equal one, and gets a new time. So nothing is lost, and a purge still finds it in snapshots. `ReplaceTest.aMarkThatIsSetAgainGetsANewTimeAndLeavesNothingInTheTrash` shows it.
