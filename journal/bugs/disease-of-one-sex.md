# A disease of one sex was refused or skipped

**Cause.** Collinear covariates were judged in each phenotype's rows. Among women, AGE×SEX is a multiple of AGE, so `--all-phenotypes` skipped breast cancer.
Likewise, one phenotype without carriers in a `--region` failed the scan of all the others.

**Fix.** Only collinearity in the whole table is an error. Among a phenotype's tested samples, the redundant columns lower its rank and are named.
A sample of the rows shows which columns take part, so only those are read in full. With `--region`, a phenotype whose rows are all NA is named in the summary.

**Test.** `CovariatesTest`, `TableChoicesTest`, and the case `age-by-sex-for-a-disease-of-women`.
