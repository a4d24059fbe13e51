# A crowd of listings killed the mount

**Found by** an independent tester (a model), with `mount-dies-of-open-folders`.

**How it showed.** 900 `ls` at once in a folder of 5,000 files ended the mount with `OutOfMemoryError`.

**Cause.** Each open folder held a page of 4,096 entries.

**Fix.** Pages share 64 MiB (`PageRoom`), and shrink as that fills, down to 32 entries. To drop others' pages was no way out: each listing of a crowd would fetch 4,096 entries to serve a few dozen. To make listings wait would let one stalled program stop all.

A page is fetched again after half a second, and in a crowd most of it was never used. So the next one has twice the entries that were taken from the last.

**Test.** `OpenFolderTest`.

**Cost and limits.** A crowd's listings make more requests. Beyond the 64 MiB, each listing that is under way holds about 10 KB.
