# A new batch took variants out of their sets

**Found by** an independent tester (a model).

**How it showed.** A batch of 100 samples had rsIDs where a batch of 1,900 had other IDs. 15 of 20 variants left their set, for all samples.

**Cause.** Sets and `--condition` saw only the printed ID.

**Fix.** Every batch's ID names the variant. That of a record without ALT does so only if no variant there has it as its own.

**Test.** `NamesOfVariantsTest.everyBatchsIdNamesTheVariant` and `aBatchWithoutCarriersLendsItsIdToNoOtherAlt`.

**Cost.** None known; not measured.
