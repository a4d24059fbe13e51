# Ordinary commands got past quotas

Found by an independent tester (a model).

**How it showed.** `mv`, `restore --to` and a job's output made folders past their owner's `--files`. A folder's quota ignored the trash, snapshots and uploads from before it was set, and an output whose tasks had reported before it came.

**Cause.** The check watched no owner for moves and restores, and nothing at a job's end. Removals and parts were charged only to the quotas of their time.

**Fix.** Moves and restores watch the owners of the parents that they make. A job's folders are checked at its start, and again before it is published. A new quota goes through the older removals and uploads, 2,000 in each log entry. The leader checks moves, restores and submissions at once, and the rest holds from format 6.

**Test.** `QuotaTest`: `foldersThatAMoveOrARestoreMakesCountForTheirOwner`, `theFoldersOfAJobsOutputCountAtItsStartAndItsEnd`, `anOutputMeetsAQuotaThatCameAfterItsLastTask`, `aNewQuotaCountsWhatWasRemovedFrozenOrUploadedBefore` and `aLargeTrashIsCountedInStepsWhileItChanges`. A case of `UploadsTest` had taken the uncounted parts as intended, and now counts them.

**Cost.** Each new quota on a folder reads the list of removals once.
