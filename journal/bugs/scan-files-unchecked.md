# The scan's temporary files had no checksums

Found by the project's own review.

**How it showed.** A byte that was changed in the table's mapped file came back as another value.

**Cause.** `ValueStore` and `PanelStore` read straight from a mapping.

**Fix.** Both use `CheckedBytes`, which checks a copy of a block at every read. One check at the end would miss a page that was read wrongly once. The runner's spool checks only whole streams, so it didn't fit.

**Test.** `LargeTableTest.aValueThatTheDiskDamagedIsNotGivenBack`, `CheckedBytesTest`. **Cost.** A checksum of 64 bytes for each value that is read from the file, which is 6% larger. A machine's tasks share these files, so lasting damage fails each of that job's attempts there that reads it.
