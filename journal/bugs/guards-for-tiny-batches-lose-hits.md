# The guards for tiny batches lost true hits

**Found by** an independent tester, a model, in [the fix for tiny batches](tiny-batches-make-hits.md). No release has it.

**How it showed.** With cases in 12 batches of 48, one more file of Y turned autosomal hits of 1e-12 into 0.99. So did one batch that lacked the variant. And where a fifth of a merged file was sequenced at some genes, burdens of 5e-9 or less became 0.3 or more.

**Cause.** Both guards asked whether the listing looked incomplete, and not whether it could follow the carriers. One over the batch's size was then the outcome itself, and a substudy's gaps passed for `0/0`.

**Fix.** `TinyBatches` works out how much of a row's score such listing would explain. That is nothing if each batch would have a carrier anyway, or if no tiny batch lacks the variant. The refit takes at most twice that. `CallsAroundCarriers` sees when a set's variants have the same samples called although their carriers differ.

**Left.** A substudy's set of one variant, or of variants with the same carriers, still looks like tiny batches. So may a set whose variants alternate between substudies.

**Cost.** Two more passes over the samples for a guarded row, and one for a set's variant with few calls. Not measured.

**Tests.** `TinyBatchesTest.casesInTinyBatchesKeepTheirHits` and `GeneKitsTest.aSubstudyInAMergedFileKeepsItsTrueGene`.
