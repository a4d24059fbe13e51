# A purged file's name stayed in the record of changes

**Found by** a model that checked the release.

**How it showed.** It stayed until the next scan of its folder, or for 14 days.

**Cause.** A later scan plans from its base and the paths that have gone since.

**Fix.** A purge marks the series that cover its path. If no scan has spent their changes a day later, they give up their base, and the changes with it. Doing so at once was tried first, and dropped: an ordinary night has withdrawals, so every night would have planned its whole input. Recording the folder in place of the name was rejected: for a flat cohort it costs as much.

**Test.** `CatalogueTest.aPurgedFilesNameGoesThoughNoJobComes` and `itGoesOnceAJobThatHasTheFileEnds`.

**Cost and limits.** This holds from format 6. A scan that comes over a day after a purge plans its whole input, though it reuses the kept genotypes. That was not timed. A name that the file had in another input, before a move, still stays.
