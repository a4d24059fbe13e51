# Recessive and dominant tests on X found the sex

**Found by** an independent tester (a model).

**How it showed.** Without a covariate for the sex, all 200 null variants on X were hits for a trait that differs between the sexes.

**Cause.** A man is homozygous for any allele that he has. So the tested class has another frequency in men, though the copies have not.

**Fix.** Such a row is fitted again with the sex, which comes from the sample files or from haploid calls. If too many samples' is unknown, the row is NA, and the summary names the remedy. A covariate that is named for the sex keeps the usual path. Adding one to the whole scan would have changed the autosomes' rows, and haploid calls show the sex only variant by variant.

Such a row [also has its own strata](recessive-on-x-ignored-the-spread.md).

**Test.** `CodingsOnXTest`. **Cost.** Without such a covariate, each row on X takes a fit on all of its samples: 0.2 s of CPU for a linear trait and 0.5 s for a disease, with 500,000 samples and 20 covariates, in one run of 80 rows.
