# Compressed bytes, archives and UTF-16 passed for lines of text

Found by an independent model tester (`inputs`) and the project's own review.

**How it showed.** A mapper got 10 lines of zlib data for 3,000 of text, and the job succeeded.

**Cause.** Only some signatures were known, and what a file decompressed to was never looked at.

**Fix.** `NotText` judges both. zlib's two bytes can start a text, so it is tried on the file's first 4 KiB. Brotli has no signature, so a suffix decides, but only for binary content. Under another name, it is [tried too](brotli-passed-for-text.md).

**Test.** `CompressionTest.refusesDeflatedData` and the three tests after it. **Cost.** Some patterns are matched for each file.
