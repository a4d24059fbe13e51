# Thousands of phenotypes ran a small worker out of heap

**Found by** the project's own runs, with `--memory 1g`.

**How it showed.** A scan of 10,000 phenotypes failed after four tries with `OutOfMemoryError`, before its maps, however few rows the table had.

**Cause.** The limit allows a phenotype 4 KiB and a bit a row, but much was taken beside that, or before the limit was checked:

- Each column had an open run of 8 KiB for good, and 16 blocks of lines were parsed at once on any heap.
- All phenotypes' sets of rows were made first, and counted afterwards.
- A reducer's spool took up to 64 MiB on any heap, and 36 bytes for each file whenever it spilled.

**Fix.** A run has 256 rows, is described by one number, and is stored when the table ends. The blocks and the spool follow the heap. `TableRoom` refuses
too many columns while they are read, and phenotypes past the limit are only counted. A spooled file's stretches are chained on the disk.

**Test.** `ScanMemoryTest`, and `SpoolTest.noDamagedByteGoesUnnoticed`. On a real cluster at `1g`, 9,219 phenotypes of 3,000 rows and 2,480 of 100,000 now succeed, which are at the limit.

**Cost.** Heaps under 1 GiB read a table on fewer cores. With eight slots in 117 MiB, reducers can still run out of heap together, and then run again apart.
