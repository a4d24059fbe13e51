# Repeating purges after a restore

A restored backup has the files that were purged since (S4). Workers [bring back revocations](bugs/restore-undoes-revocations.md), so we tried the same for purges, and undid it.

## The trial

A path can't be repeated: a folder may have been emptied by moves before its purge, and workers must not keep purged names. So a purge noted digests of up to 100 entries: of a file's extents and time, or of a folder's id and last change. Workers saved the last 2,000. `meta resume` fetched them, and purged the entries of the backup that matched.

It ran once, on five metadata nodes and three workers:

| After the backup | After the resume |
|---|---|
| A file is purged, also from the trash or after a move | It is gone |
| A file is moved out of a folder, which is then purged | It stays, rightly, and its nine neighbours with bytes go |
| An empty file is purged | It is back, since no extent tells it from another |
| A folder of 300 files is purged, whether unchanged, changed or from the trash | 201 are back |
| A file is purged, and then 20 folders of scratch files | It is back |
| The admin repeats a purge after the resume | Exit 3, which the manual calls a wrong path |

**A wrong guess.** The unchanged folder should have matched by its own digest, and did not. The cause was not found.

## Why it was undone

A batch is the usual thing to purge, and most of it came back. So the admin must still repeat every purge, and could no longer tell a wrong path from one that is done. A whole list has no bound, and would need a store of its own on the workers.

`PrivacyTest.aPurgeOutlastsTheRestoreOfAnEarlierBackup` shows the bug.
