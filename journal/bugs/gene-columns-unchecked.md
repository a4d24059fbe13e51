# A flipped bit changed a long gene's row

**Found by** an independent tester (a model).

**How it showed.** One bit of a task's file `columns` was flipped. In 5 of 6 scans the gene's BETA and P changed, with exit 0.

**Cause.** `SparseStore` read straight from a mapping. It came after [the other temporary files](scan-files-unchecked.md) had got their checksums.

**Fix.** It stores blocks of 512 bytes with a checksum each, and every read checks its own copy. The task fails, and runs again. No other code of the scan maps a file unchecked.

**Test.** `SparseStoreTest.anEntryThatTheDiskDamagedIsNotGivenBack`. **Cost.** The file is 1% larger, beside half a block for each column. The time was not measured.
