# Other tools could miss a change

**Found by** models that read the manual's warnings and the connector.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A key's `LastModified` went back, so a sync by time could skip it | It was the time of saving, which a move keeps | From format 6 a link has the time of its move, and entries inherit it from their folders. Only S3 shows it | `moved_times` in `S3WritesTest` |
| With `COMPOSITE_CRC`, DistCp compared nothing for a file without a stored CRC | The connector gave no checksum | It reads the file | `ConnectorTest.checksumsAreThoseOfHdfsInItsCompositeMode` |

**Cost.** A sync by time copies a restored folder again.

## Not fixed

- **DistCp's `-update` without `COMPOSITE_CRC`.** DistCp takes a checksum of another kind than HDFS's for corruption. HDFS's default depends on the source's block size, and a file system is not told what it will be compared with. `ConnectorTest.distCpUpdatesFromAnOlderFileOfTheSameSize` shows the miss.
- **bcftools and tabix reuse another file's index.** htslib finds it in the working folder by its last name. The endpoint has no part in that.
- **`hflush` does nothing.** It promises only that readers see the bytes, and Roost shows no file before its close. To refuse it would fail every Parquet writer.
- **An S3 listing is not of one moment.** Neither is Amazon's, across pages.
