# At rare variants, two runs of one plate passed for strangers

**Found by** an independent tester (a model).

**How it showed.** Two runs agreed at 99.85% of their calls. With a `--region` of rare variants, `roost genotypes` wrote a withdrawn person's second run.

**Cause.** `Likeness` counted every variant. Where errors outnumber carriers, one person differs from herself more often than she agrees.

**Fix.** Only common variants count: at least three samples, and a tenth of each of the two files, have the rarer allele. Up to 64 more samples of each file show that where the pairs are few. Asking each file also passes over a probe that failed in one run. Too few such variants are refused, and the error asks for common ones.

An allowance for errors in every compared call was weighed and not built. Sequenced strangers differ at a tiny share of a large cohort's sites, so it would refuse them even for the whole genome.

**Test.** `WhoIsWhoTest.errorsAtRareVariantsMakeNoStrangers`.

**Cost.** A list that parts two clinics' namesakes is refused if only rare variants are chosen, or if the input has under three samples.

**Left.** If both runs are in one file, probes that fail in over a fifth of one run still count. `WhoIsWhoTest.failedProbesMakeNoStrangersInOneFile` is expected to fail.
