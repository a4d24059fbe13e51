# Telling whether a model still fits the table

A model matched its columns by name. After a recoding, scans gave false hits and exited 0 (see bugs/model-outlives-its-table.md).
The check must also work for stored models, and must pass a table that has only lost rows, gained rows or had values corrected.

| Option | Verdict |
|---|---|
| A digest of each column | One withdrawal or correction would refuse the model |
| Predicting known samples again, and comparing | Exact, but only where the scanned files hold the model's variants, which exomes don't. Not built |
| Sums over many samples | Built first, because they tell nothing of one person. They [failed both ways](bugs/changed-table-misjudged.md): a sum can't say what lost rows gave to it |
| Every sample's values | 2 GB on each machine, for 500,000 samples and 1,000 phenotypes |
| **Some samples' values** | Chosen |

For each column, the fit stores the values of up to 1,024 *witnesses* below the median, as many at it, and as many above. So a rare disease's cases and a small level are among them.
A scan compares each witness that the table still has with itself. An unchanged column therefore passes, whatever rows have gone. The limits only say how much change is harmless.

**Phenotypes.** Witnesses hold ranks, which makes units, logarithms and `--rank-normal` harmless. A column is refused if its correlation with them is below a half.
Predictions that explained a share h of the old column leave 1 − 2rh + h of one with correlation r, so below a half they do harm. New cases of a disease pass.

**Covariates.** A common shift of up to half a standard deviation passes, as when everyone is a year older. Beyond that, a column passes if at most 5% of the values
on each side of the median have changed, or if the changes are under a tenth of its spread, as after rounding. More than five values far outside the old range are refused.

**Without witnesses.** Stored models have only their recipe's means and variances, and the kind and gain in `_summary.txt`. No subset can have more squares than the whole, or a mean that the lost rows can't balance.
That catches larger units and other origins. A phenotype is refused if its correlation with its predictions has changed sign. REGENIE's files get that last check alone.

The limits were reasoned, and tried only on `FitTest` and the testers' scripts. A change can escape if only about a dozen witnesses are left.

**Cost.** Whoever may read a model can now read its witnesses' covariates, ranks and diagnoses, as well as everyone's predictions. The manual says so. A column takes at most 25 kB.
The stage that converts predictions reads the table once on each machine, and the fit's finisher sorts each column. This was not timed.
