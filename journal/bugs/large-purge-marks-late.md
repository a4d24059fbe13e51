# An import could follow the purge of a large folder before its marks

**Found by** the model that made [the marks of past paths](import-undoes-purge-after-move.md), which left it open.

**How it showed.** A file that had been moved into a purged tree of over 20,000 entries could be imported again at its earlier path, until the tree was freed. That waits for every job that reads it.

**Cause.** What one log entry could not mark was left to the reaper.

**Fix.** From format 8 the purge asks for further rounds until all is marked, as it does for snapshots. The reaper still takes over from a purge that was interrupted.

**Test.** `PurgeMarksTest.soItIsAtOnceInALargeTree`, which was a known bug.

**Cost.** One more log entry for each 20,000 files or 200 folders of such a tree. Other purges wait for those rounds too.
