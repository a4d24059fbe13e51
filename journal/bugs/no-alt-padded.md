# A padded record without ALT did not count for shortened variants

Found by two independent model testers (`answers`, `inputs`).

**How it showed.** `CA .` counted for CA>C but not for CA>TA, whose OBS_CT lacked the batch.

**Cause.** Its REF was compared with shortened ones, and only at its own position.

**Fix.** It counts for variants whose REF starts its own. CA>CT moves to the next position, and perhaps another reducer. So a shortened variant carries a digest of how it was written (`Origin`), the record is sent to each base of its REF too, and the variant leaves a trace so that the record gets no row of its own.

**Test.** `VariantIdentityTest.noAltCountsForEachVariantThatWasWrittenWithItsRef` and `ofABatchsRecordsWithNoAltEachVariantTakesOne`. **Cost.** 8 bytes for a shortened record, a small pair for a moved one, and a pair for each base of a REF without ALT.
