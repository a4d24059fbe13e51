# An import stored an object that failed its store's checksum

**Found by** an independent tester (a model). A store changed one bit on the way, and sent the true CRC32 and ETag. The import exited 0, and a later one left the wrong bytes in place.

**Cause.** The SDK compares only when a read meets the end of the body, and `ResumingStream` stopped by itself at the object's size. It would also have missed resumed reads, ETags, uploads in parts and CRC64NVME.

**Fix.** `ObjectChecks` takes the checksums from the first answer, and compares them after the last byte. A damaged object is read up to three times, and then reported. A resumed read must have the first answer's ETag, also if the listing had none. See [the design](../import-checksums.md).

**Test.** `BucketImportTest.anObjectThatFailsItsChecksumIsReadAgainAndNeverStoredSo`.

**Cost.** A checksum for each object, a HEAD for one that came in parts, and a GET for an empty one. Small objects are slower without `SmallObjects`.
