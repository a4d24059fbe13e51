# A purge failed if it found one removal twice

**Found by** an independent tester (a model). No release had it.

**How it showed.** After `rm -r /cohort/old`, `/cohort` was itself moved to `/cohort/old`. `rm -r --purge /cohort/old` then exited 3 at every try, and purged nothing.

**Cause.** The removal matched both by its old path and by its folder's new one. The purge itself allowed for a part that had gone, but the new [marks](import-undoes-purge.md) did not.

**Fix.** A part that has gone is not marked again. Dropping the repeat in the search would have changed where an entry of format 5 stops.

**Test.** `PurgeTest.aRemovalMayMatchBothByItsOldPathAndByItsFoldersNewOne`.

**Cost.** One more look-up for each part.
