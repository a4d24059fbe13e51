# DistCp exited 0 without a folder that it could not list

**Found by** an independent tester (a model).

**How it showed.** A reader copied the folder above a snapshot that was partly closed to him. DistCp copied none of its 20 files, and with `-update -delete` it deleted them from his mirror.

**Cause.** Hadoop's `SimpleCopyListing` logs a subfolder whose listing keeps failing, and goes on, on any file system.

**Fix.** Its listing threads get a `FailedListing` in place of the exception. That entry throws on DistCp's main thread, before anything is copied or deleted. A folder that has gone is still passed over. If Hadoop renames that class, the old behaviour returns. Only Hadoop 3.5.0 was run.

The same tester read that two unreadable files without stored checksums compared as equal, so that `-update` would skip them. They now differ.

**Tests.** `ConnectorTest.distCpFailsAndDeletesNothingIfAFolderCannotBeListed` and `checksumsThatTakeAReadAreEqualOnlyIfItSucceeds`.

**Cost.** DistCp no longer repeats such a listing, though Roost's client still does. A subfolder that the caller may not list fails the copy.
