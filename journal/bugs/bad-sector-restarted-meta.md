# A metadata node with a bad sector started again, and exited at the next read of it

**Found by** an independent tester (a model), by reading.

**Cause.** Only a wrong checksum made a node check its whole database at the next start. A bad sector gives an error of I/O instead.

**Fix.** Every such error but a full disk does so too. The node then refuses to start, and says to empty its folder.

**Test.** `RocksStoreTest.afterAnErrorOfTheDiskADatabaseOpensOnlyIfAllOfItCanBeRead`. It was not shown on a real bad sector.

**Cost.** After an error that has passed, one start reads the whole database.
