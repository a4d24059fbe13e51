# Gene tests went wrong beside a far-out covariate value

**Found by** an independent tester (a model). The second fault was found by the sweep that was written for the first.

**How it showed.** One control had a lung volume in millilitres. A burden got P = 8.7e-13, and the same calls as a variant 1.7e-22. With a value millions of times too large, dull rows were wrong too: Z = 1.26 for 1.36. If that sample was outside a set, or lacked the phenotype, the scan was refused. A burden that equalled a covariate got P = 1 and an SE of a million, for `MONOMORPHIC`.

**Cause.**

- Gene tests had their own cumulant function. It took the squeezed form of extreme odds for the odds themselves, which single variants had stopped doing.
- The design is scaled to all samples. Once the outlier had no weight, the sums took the rest of its covariate for rounding, and dropped it. The guard against that looked only at sums without weights.
- Whether a column varies was judged with weights, which a group without cases lacks.

**Fix.** A column that its shortcut can't vouch for goes to `CaseControlTest`, the full fit of single variants, and the shortcut shares `ExactCumulants`. `SubsetFirth` and the second full saddlepoint are gone. Where sums keep fewer covariates than the table's values have among the samples with weight, `GeneTester` makes a design for those samples alone. Both refusals are gone. See also [which rows are fitted in full](../hits-in-full.md).

**Tests.** `AccuracySweepTest`, which failed for 61 of 150 designs. In `GeneStatisticsTest`, `farOutValuesOutsideASetCostItNoCovariate` replaces the test of the refusal, beside `norDoThoseOfSamplesWithoutThePhenotype` and `aBurdenThatIsAGroupWithoutCasesIsMonomorphic`.

**Cost.** Beside such a value, each set and phenotype costs a fit on all of its samples.
