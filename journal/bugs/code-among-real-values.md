# A code for missing among real values was fitted as a number

Found by the project's own review.

**How it showed.** 99 among weights, or -1 among hours of sleep, passed.

**Cause.** `SuspectCodes` went only by distance.

**Fix.** `Piles` goes by counts. A run of nines must be over twice as common as any value near it, by three standard errors, or make up a third of the column. A negative code must stand out so from the two units above it, in a column with no other negative values.

Some sound columns pile up too, and are spared: a 9, a ceiling that values lead up to, and a column whose middle is 99. The first version refused a scale in steps of nine, so the nearest value on each side now always counts.

**What no reader can tell.** If one of 1,000 weights is 99, the table has the same bytes whether that is a code or a weight. Nor does -1 stand out beside a common 0.

**Test.** `MissingCodesTest`, `UnsoundCohortsTest`. **Cost.** One more pass over each column. A real pile at 99 needs `--numbers`.
