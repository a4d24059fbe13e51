# Small kept runs before a large one were never merged

Found by the project's own review.

**Cause.** The merge between jobs looked only at the runs after the last large one.

**Fix.** It merges every stretch of small neighbours. Others can't be merged, since the order of runs is that of a key's values.

**Test.** `LotTest.smallRunsAreMergedAlsoBeforeALargeOne`. **Cost.** None.
