# Telling whether a model still fits the table

A model matched its columns by name. After a recoding, scans gave false hits and exited 0 (see bugs/model-outlives-its-table.md).
The check must also work for stored models, and must pass a table that has only lost rows, gained rows or had values corrected.

| Option | Verdict |
|---|---|
| A digest of each column | One withdrawal or correction would refuse the model |
| Predicting known samples again, and comparing | Exact, but only where the scanned files hold the model's variants, which exomes don't. Not built |
| Sums over many samples | Built first, because they tell nothing of one person. They [failed both ways](bugs/changed-table-misjudged.md): a sum can't say what lost rows gave to it |
| Every sample's values | 2 GB on each machine, for 500,000 samples and 1,000 phenotypes |
| Some samples' values | Built second. Exact, but [it showed those values to the model's readers](bugs/model-held-peoples-values.md) |
| **Noisy sums over groups of ten** | Chosen |

For each column, the fit stores up to 8,192 sums. Each adds or subtracts about ten samples' standardised values, with outliers pulled in, and noise as large as 1.7 standard deviations, or one case of a rare disease.
A scan makes the same sums of the rows that are left, and regresses the stored ones on them. Groups are random, so lost rows only add noise, however they were chosen: an unchanged column has a slope of 1. A change must exceed four standard errors.

**Phenotypes.** The slope on the new ranks estimates the correlation, which makes units, logarithms and `--rank-normal` harmless. A column is refused if that is below a half.
Predictions that explained a share h of the old column leave 1 − 2rh + h of one with correlation r, so below a half they do harm. New cases of a disease pass.

**Covariates.** A shift of up to half a standard deviation passes, as when everyone is a year older, and so does a slope within a tenth of 1. More than five values far outside the old range are refused.

**Without sums.** Models of `3ae707c4` have their recipe's means and variances, one sample's covariates, and the kind and gain in `_summary.txt`. See [that bug](bugs/old-model-missed-changes.md). REGENIE's files are refused only if a phenotype falls as its predictions rise.

The limits were reasoned, and tried only on `ChangedTableTest`, `GroupSumsTest` and the testers' scripts.

**Cost.** A column takes at most 33 kB. The stage that converts predictions reads the table once on each machine, and the fit's finisher sorts each column. This was not timed.
