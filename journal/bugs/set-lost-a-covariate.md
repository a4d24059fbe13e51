# A set lost a covariate whose outliers lay outside it

**Found by** an independent tester, against a numpy oracle.

**How it showed.** Three ages were typed as dates, in a batch that lacked some sets. Those sets were tested without age, under the note `REDUNDANT_COVARIATE`. A burden that followed age had P = 3.5e-13 for 0.94.

**Cause.** Gene tests work from sums of the design, which is scaled over all samples. Without the outliers, what was left of the column passed for rounding. That was checked for a phenotype's samples, but not for a set's.

**Fix.** Where a set's fit loses a column, the table's values must confirm that it is redundant. Otherwise the scan is refused. Single variants are fitted from those values instead, which gene tests could do too.

**Test.** `GeneStatisticsTest.aCovariateThatASetsSumsWouldLoseIsRefused`.
