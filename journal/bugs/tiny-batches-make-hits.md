# Tiny batches that list only what they carry made hits

**Found by** a sweep of drawn studies, and a known issue since.

**How it showed.** Where pairs had higher values than batches of seven, null variants reached 0.05 ten times too often. So did the genes of a file that was merged from them.

**Cause.** Who has a call then depends on the genotypes. A listed variant has a frequency of about one over its batch's size.

**Fix.** [A single variant is also fitted with that share, and a merged file's gene is also tested with its gaps as 0/0](../gaps-given-covariates.md#tiny-batches-that-list-what-they-carry). The larger P stands.

**Cost.** Those rows are tested twice. A true hit keeps only the weaker P.

**Tests.** `TinyBatchesTest.nullVariantsKeepTheirLevel`, and in `DrawnStudiesTest` `aFileMergedFromTinyBatchesWhereTheSmallerHaveHigherValues` and `filesMergedFromSmallBatchesThatListWhatTheyCarry`.
