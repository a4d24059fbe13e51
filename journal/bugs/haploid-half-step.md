# Haploid alleles got too small a P

**Found by** an independent tester (a model).

**How it showed.** Four cases among 19 carriers had P = 4.2e-8 on MT and 1.4e-7 on contig 1. The exact chance is 5.9e-8.

**Cause.** Haploid calls are held as 0 and 2, so U moves in steps of 2. Three classes each capped the step at 1, and so did the tests' reference. The tail started only a quarter of a step nearer 0.

**Fix.** `Stride` has the one rule: the cap is 2 where the samples with one copy have next to no weight. Going by the contig would have missed a disease of men on X, whose heterozygous women are all controls, and files that write men as homozygous.

**Wrong guess.** One row of the sweep seemed to show that the limit on that weight was too loose. Its two heterozygotes had weights under 1e-6, and the reference was wrong.

**Test.** `AccuracySweepTest`, with the designs `HAPLOID` and `DISEASE_OF_MEN`.

**Cost.** Some haploid rows need a larger draw, since a small one may have missed a heterozygote.
