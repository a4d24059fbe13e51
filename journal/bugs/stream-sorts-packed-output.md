# `stream` sorted a combiner's gzip, and any that ended with a newline

**Found by** an independent tester (a model), with `binary-combiner-is-never-refused`. The journal admitted the second case.

**How it showed.** `--combiner gzip` succeeded, and saved bytes that could not be unpacked.

**Cause.** Binary output was refused only if it lacked a final newline, which the combiner's `sort` adds.

**Fix.** A line that begins with the signature of a packed format is refused on its way to the shuffle. That survives sorting.
Refusing all binary output was rejected, since lines may hold any bytes. A second process between the combiner and its `sort` would slow each of its many starts.

**Limit.** Binary output without a known signature passes if it ends with a newline, or comes from a combiner. Nothing tells it from lines.

**Test.** `StreamJobTest.norIsAPackedFileThatEndsWithANewlineOrComesFromACombiner`.

**Cost.** One look in a table for each line. That was not timed.
