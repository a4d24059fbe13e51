# After a restore, a purge could not be repeated

**Found by** an independent tester (a model), with `purge-cannot-be-repeated-after-restore`.

**How it showed.** A participant's files came after the backup, and were purged. After the restore the repeated purge found nothing, and the next import stored the genotypes again.

**Cause.** Only a purge that removed something left a mark.

**Fix.** Once a cluster has lost changes, an admin's purge of an absent path marks it against any source file, and is audited. It [still exits 3](../what-a-restore-turns-back.md#purges), and says what it did.

**Tests.** `SetbackTest`, and `BackupTest.aBackupBringsFilesBackThoughTheirBlocksHaveMovedSince`.

**Cost.** Up to 16 rows a path, for 100,000 paths. Imports leave out a mistyped path too, and say so.
