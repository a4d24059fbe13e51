# ORC, Arrow and XLS files passed for text

Found by the project's own review.

**How it showed.** Without a suffix, their bytes reached a mapper as lines.

**Cause.** `NotText` lacked their signatures.

**Fix.** It has them. `ORC` counts only before a control character, since a gene's name starts so too. Brotli has no signature, and lines may hold any bytes, so only its suffix shows it; the manual says so.

**Test.** `CompressionTest.refusesTablesInBinaryFormats` and `textMayStartLikeOrc`. **Cost.** None known.
