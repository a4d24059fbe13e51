# A purge left unfinished uploads to its path

**Found by** a model that checked the release.

**How it showed.** The parts stayed for a day, and the upload could still be completed.

**Cause.** Uploads have a table of their own, which no purge read.

**Fix.** `PathPurge` first ends them, about 10,000 parts in a log entry. A host or an admin ends all, and a guest her own.

**Test.** `UploadsTest.aPurgeEndsTheUploadsToItsPath` and `aHostsPurgeEndsAllUploadsBelowItsFolderAndAGuestsOnlyHerOwn`.

**Cost and limits.** This holds from format 6. Each purge reads the list of open uploads. An upload doesn't follow a move of its folder.
