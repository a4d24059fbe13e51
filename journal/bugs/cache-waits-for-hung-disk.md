# The rack's cache waited for its owner's hung disk

**Found by** a developer, by reading.

**How it showed.** With writes hung, the seventeenth chunk that had to make room, and every later one, was refused after 5 s. With all disk threads stuck, a failed load was reported after 30 s.

**Causes.** A load keeps its permit until older chunks have moved to disk, which bounds the heap. A failed load first deleted a file that it never had.

**Fix.** Once none of the cache's writes has ended for 3 s, loads stop waiting, and surplus chunks are dropped. Only a chunk that was written is deleted.

**Tests.** `ChunkCacheTest.aCacheWhoseDiskHangsGoesOnFromMemory` and `aFailedLoadIsReportedWithoutTheDisk`.

**Cost.** While a disk stalls, a chunk may cross the uplink again.
