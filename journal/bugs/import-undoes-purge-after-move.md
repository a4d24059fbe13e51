# An import brought a purged file back at the path that it was moved from

**Found by** an independent tester (a model), as a gap in [the purge marks](import-undoes-purge.md) (S5).

**How it showed.** After `mv /c/batch /c/done` and a purge of `/c/done/a`, the next `import` or `put --resume` into `/c` stored `/c/batch/a` again, with exit 0.

**Cause.** A live entry kept no record of its earlier paths.

**Fix.** From format 6, a link that is moved, removed or restored keeps its past paths, with the ids of their folders (`PastPaths`). What lay below a folder inherits them, so a move still changes one link. A purge marks the past paths of its entry and of all below it (`PastMarks`). One log entry looks at 20,000 of them, and the reaper at the rest.

A path that data was moved from is often where the next delivery goes. So these marks hold back less than others: a file of the same size, or for a folder or several sizes, one that was last changed before the move. A path that another file has taken gets no mark.

**Rejected.** Leaving all to the reaper would wait for every job that reads the folder.

**Test.** `PurgeMarksTest.aFileThatWasMovedBeforeItsPurgeIsMarkedWhereItWas`, and those after it. `soItIsAtOnceInALargeTree` shows what is left.

**Cost and limits.** A moved link grows by the last 16 names of up to eight paths: the first and the last seven. Those names stay in the metadata as long as it does, also if their folders are purged. No command shows them. Moves before `upgrade finish` leave no record. Nothing was timed.
