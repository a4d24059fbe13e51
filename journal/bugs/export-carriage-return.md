# `export` cut rows at a carriage return

**Found by** an independent model tester (`clients`: `export-carriage-return`).

**How it showed.** An ID with a carriage return gave two lines, with exit 0.

**Cause.** `BufferedReader.readLine` ends a line there too. The plots read rows in the same way.

**Fix.** `ResultLines` ends a row only at a newline.

**Test.** `TableExportTest.aCarriageReturnInAnIdEndsNoRow`.

**Cost.** None.
