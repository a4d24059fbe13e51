# A sound zstd file with a long window was called damaged

Found by an independent model tester (`inputs`).

**How it showed.** The error advised replacing the file.

**Cause.** Every failure of a decoder was reported as damage.

**Fix.** A window over 128 MiB, in zstd or xz, is named as such. Reading it would take up to 2 GiB outside the task's memory.

**Test.** `CompressionTest.aLargeWindowIsNoDamage`. **Cost.** None.
