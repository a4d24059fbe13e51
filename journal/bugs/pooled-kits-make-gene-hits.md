# Tiny batches of different kits made gene hits

**Found by** writing the test for a known issue, which had said only that 13 of 600 null genes were under 0.001.

**How it showed.** In `GeneKitsTest`'s cohort of 4,000, each kit has half of some genes' sites, and the kits' people differ by two standard deviations. In batches of 2, 4, 5 and 7 that list only what they carry, null genes reached 1e-17, 9e-27, 9e-14 and 1e-5.

**Cause.** Batches under 8 samples shared one intercept. Their kits were sought in the calls that they lack, but such batches lack nearly everything.

| Option | Result | Verdict |
|---|---|---|
| An intercept each if the residuals are alike within batches, by two or three standard errors | A null gene still reached 6e-5, where the kits differ too little for that test | Lost |
| An intercept each whenever a set's sites differ, and such batches hold 2% of the samples | No null gene under 0.046, in 14 designs of that cohort. But see below | Lost for diseases |
| **The same for linear traits alone** | | Chosen |

**The second option landed, and was wrong for diseases.** My cohort had no covariate that mattered. An independent tester (a model) gave it one that rare variants follow, with 3,600 samples in pairs beside large batches: 162 of 468 null burden tests were under 0.05, where pooling gave 20. A true log odds ratio of 1.0 came out as 0.40.
An intercept for each pair most likely inflates the covariates' coefficients, as is known of logistic fits. The same tester found the linear rows right. A disease would need a conditional fit. Batches of 8, which have their own intercepts, showed a little of the same: an inflation of 1.37, and 2 of 468 under 0.001.

**A wrong guess** was that the intercepts would cost a linear trait much power. Without any kit effect, the true gene's P in batches of 4 went from 8e-34 to 5e-44. A batch without carriers lists none of the set's variants, and was already left out.
Batches that list all their sites do lose an m-th of their information, if they have m samples. So do families, and more where relatives share a variant.

With diseases pooled again, that tester's scripts give 20 of 468 and 0.92, as before the change.

**Test.** `GeneKitsTest.norDoTheirKitsMakeAHit`. `norForADisease` is a known bug, whose null genes reach 1e-18.

**Cost.** Scans of pairs took 2 to 6 times as long, on a busy machine. They were not timed at 500,000 samples.
