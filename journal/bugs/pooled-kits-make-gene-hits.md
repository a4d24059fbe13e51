# Tiny batches of different kits made gene hits

**Found by** writing the test for a known issue, which had said only that 13 of 600 null genes were under 0.001.

**How it showed.** In `GeneKitsTest`'s cohort of 4,000, each kit has half of some genes' sites, and the kits' people differ by two standard deviations. In batches of 2, 4, 5 and 7 that list only what they carry, null genes reached 1e-17, 9e-27, 9e-14 and 1e-5.

**Cause.** Batches under 8 samples shared one intercept. Their kits were sought in the calls that they lack, but such batches lack nearly everything.

| Option | Least P of a null gene, for the disease in batches of 2 or 4 | Verdict |
|---|---|---|
| An intercept each if the residuals are alike within batches, by two or three standard errors | 6e-5, where the kits differ too little for that test | Lost. A test of pairs sees far less than the confounding needs |
| **An intercept each whenever a set's sites differ, and such batches hold 2% of the samples** | 0.046 | Chosen |

Those are the `ALL` rows of eight null genes, in 14 designs with one seed.

**A wrong guess** had kept this open: that the intercepts would cost most of the power. Without any kit effect, the true gene's P in batches of 4 went from 8e-34 to 5e-44 for the linear trait, and from 4e-11 to 1e-11 for the disease. A batch without carriers lists none of the set's variants, and was already left out.
Batches that list all their sites do lose an m-th of their information, if they have m samples. So do families, and more where relatives share a variant.

**Test.** `GeneKitsTest.norDoTheirKitsMakeAHit`.

**What stays** is in [the manual's limits](../../docs/genes.md#limits). The own fit of such sets was not timed at 500,000 samples.
