# Other tools could miss a change

**Found by** models that read the manual's warnings and the connector.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A key's `LastModified` went back, so a sync by time could skip it | It was the time of saving, which a move keeps | From format 6 a link has the time of its move, and entries inherit it from their folders. Only S3 shows it | `moved_times` in `S3WritesTest` |
| With `COMPOSITE_CRC`, DistCp compared nothing for a file without a stored CRC | The connector gave no checksum | It reads the file | `ConnectorTest.checksumsAreThoseOfHdfsInItsCompositeMode` |

**Cost.** A sync by time copies a restored folder again.

## DistCp's `-update` by default

Without `COMPOSITE_CRC` the connector gave no checksum, so `-update` skipped an older source of the same size. HDFS's default checksum depends on the source's block size, which Roost isn't told, and after a copy DistCp takes a difference for corruption.
But when DistCp decides whether to skip a file, a difference only costs a copy. So there, and only there, the connector gives HDFS's kind, for the configured block size (`HdfsChecksum`). Only the call stack tells the two questions apart. `ConnectorTest.distCpUpdatesFromAnOlderFileOfTheSameSize` shows it.

**Rejected.** Making `COMPOSITE_CRC` the default from the jar would change HDFS's checksums for every program that has the jar on its path.

**Cost.** Against HDFS, `-update` reads Roost's copies. Between two Roost paths it reads nothing that has a stored CRC. Against a file system without checksums, DistCp compares none, whatever Roost gives.

## Not fixed

- **bcftools and tabix reuse another file's index.** htslib finds it in the working folder by its last name. The endpoint has no part in that.
- **`hflush` does nothing.** It promises only that readers see the bytes, and Roost shows no file before its close. To refuse it would fail every Parquet writer.
- **An S3 listing is not of one moment.** Neither is Amazon's, across pages.
