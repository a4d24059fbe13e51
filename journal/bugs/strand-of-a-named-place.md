# A sound follow-up was refused for lack of evidence on strands

**Wrong refusal.** `--condition` by place, and `--sets` with `--region`, read only the neighbourhoods of the named variants. If batches with provisional REF alleles
shared an A/T or C/G SNP there, and no other SNP within 15 kb, the scan asked for a wider `--region`. No region helped, since the neighbourhoods don't depend on it.
The same variant passed when it was named by its ID. No release had this bug.

**Fix.** A cohort with any provisional record is searched whole, so all its SNPs judge the strands. Wider neighbourhoods would only make the refusal rarer.

**Test.** `PlinkBatchesTest.aConditionByPlaceHasItsStrandJudgedByTheWholeGenome`, seen failing.
