# A purged file's earlier name stayed for 14 days

**Found by** the project's own review.

**How it showed.** A file was moved out of a scanned folder, and purged. The record of changes kept its old name.

**Cause.** A purge marked only the series whose inputs covered the purged path.

**Fix.** A series notes that something has left its input. Until its next job, any purge marks it.

**Test.** `CatalogueTest.soDoesTheNameThatItHadBeforeAMove`.

**Cost and limits.** After such a move and any purge, a scan that comes over a day later plans its whole input.
