# `restore` chose a removal that `trash` did not list

**Found by** two independent testers (models).

**How it showed.** It exited 5 if another writer had since removed a file of the same name. It exited 0 with no file if Hadoop had since made and removed the empty folder.

**Cause.** `TrashListing.latest` chose among all removals.

**Fix.** It chooses among those that her listing shows. Before format 6 the leader names the removal in the command.

**Test.** `PrivacyTest.aRestorePassesOverLaterRemovalsThatSheCannotSee` and `aRestorePassesOverAnEmptyFolderThatTheTrashDoesNotList`.
