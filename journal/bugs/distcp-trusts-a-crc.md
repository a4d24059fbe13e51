# `distcp -update` kept a changed file that ends with its own CRC32C

**Found by** an independent tester (a model), with `distcp-update-keeps-changed-chunk`.

**How it showed.** A changed Zarr chunk was not copied, and DistCp exited 0.

**Cause.** Two of Roost's files were compared by their CRC32Cs, and all such files have the same.

**Fix.** They are compared by their MD5s, or read if one has none. With `COMPOSITE_CRC`, a file that has that very CRC is compared so too.

**Test.** `ConnectorTest.distCpUpdatesAFileThatEndsWithItsOwnCrc`.

**Cost.** Files without a stored MD5 are read.
