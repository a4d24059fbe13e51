# gVCFs with a record for each base were scanned as called VCFs

**Found by** an independent model tester, as a lead.

**How it showed.** With GATK's `BP_RESOLUTION`, a sample without a variant has `A <NON_REF>` and no END. It was missing at `A>G`, which was tested among its carriers alone.

**Cause.** A gVCF was known only by its blocks.

**Fix.** A reducer notes each file whose batch has only `<NON_REF>` or `<*>` where another has a variant of bases, and the job fails with their names.
Refusing every such record would also refuse called files that were split by allele. Counting it like ALT `.` would be joint calling, done badly.

**Test.** `VariantIdentityTest.aGvcfWithARecordForEachBaseIsRefused` and `anyOtherAlleleBesideABatchsOwnIsOnlyAName`. **Cost.** The error comes after the reduces.
