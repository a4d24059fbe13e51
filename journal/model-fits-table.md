# Telling whether a model still fits the table

A model matched its columns by name. After a recoding, scans gave false hits and exited 0 (see bugs/model-outlives-its-table.md).
The check must also work for stored models, and must pass a table that has only lost rows, gained rows or had values corrected.

| Option | Verdict |
|---|---|
| A digest of each column | One withdrawal or correction would refuse the model |
| Each sample's values in the model | Exact for any subset, but it gives diagnoses to everyone who may read the model, and does nothing for stored models |
| Predicting known samples again, and comparing | Exact, but only where the scanned files hold the model's variants, which exomes don't. Not built |
| Sums over many samples | Chosen |

**Phenotypes.** The fit stores each one's kind, and the correlation of its normal ranks with its predictions. Ranks make units, logarithms and `--rank-normal` harmless.
If the number of samples is within 5% of the fit's, a correlation is refused that has fallen below a quarter, and by two standard errors.
A smaller subset may honestly have none, as when it leaves out all relatives, so there it must be four standard errors below zero. That rule also serves REGENIE's files.
For older models, the kind and a rough correlation come from `_summary.txt`, and only a change of sign counts.

**Covariates.** Every model has their means and variances in its recipe. No subset can have more squares than the whole, or a mean that the lost rows can't balance. That catches larger units and other origins.
A smaller unit looks like a narrow subset, so it shows only while nearly all rows remain, or if it is very much smaller.
A component with the other sign, or sexes that swap codes, keep both moments. For those, new models store 64 sums with random signs for each column.

The thresholds were reasoned, and tried only on `FitTest` and the testers' scripts.
What can escape: a turned phenotype that the model hardly predicts, and a changed covariate in a table that has lost most of the model's rows.

**Cost.** The stage that converts predictions now reads the table once on each machine, and sorts each phenotype. A region's scan reads one more line of predictions. This was not timed.
