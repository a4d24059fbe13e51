# Four small faults of `put`, `import` and `ls`

**Found by** an independent model tester (`clients`: leads), and the project's own review.

**How it showed.** A folder with only left-out entries was dropped. `put` below a file failed only after the upload. A failed import left its empty target. `ls` exited 3 in mid-listing if its folder went during a broken connection.

**Cause.** In turn: folders came about only as parents; the early check looked only at the path itself; the submitter always made the target; a resumed listing passed its error on.

**Fix.** Such a folder is named itself. The check asks for whatever occupies the path. The submitter makes the target only if it sees a sound source: never making it would break programs that list it right after `--detach`. The listing is called incomplete.

**Test.** `TreeTest.aFolderWhoseEntriesAreAllLeftOutIsKept` and `aFileInPlaceOfAParentIsFoundBeforeTheUpload`, `ImportTest.aSourceThatIsNotMountedFailsTheJob`, `ListingTest.isIncompleteIfItsFolderWentDuringABreak`.

**Cost.** None.
