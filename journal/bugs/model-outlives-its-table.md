# A model was used after its columns had changed

Found by an independent tester (a model): `recoded-disease-doubles-the-inflation` and `rescaled-covariate-gives-false-hits`.

**How it showed.** A disease went from 1 yes, 2 no to 1 yes, 0 no, and 11 of 2,000 null variants became hits. AGE went from years to days, and new samples' predictions made null variants reach P = 1e-13. Both exited 0.

**Cause.** Columns were matched by name alone.

**Fix.** `FittedTable` and `CovariateCheck` compare the model's own samples with what the fit saw, also for `--loco` and for stored models. See ../model-fits-table.md for the options and the cost.
Looking for the same mistake added a changed kind, a replaced phenotype, renamed levels, swapped codes and a component with the other sign.

**Tests.** In `ChangedTableTest`: `refusesAPhenotypeThatChangedItsDirectionOrKind`, `refusesARescaledCovariateOnlyIfNewSamplesNeedIt` and `refusesColumnsThatChangedButKeptTheirMeanAndSpread`. `aModelFitsATableThatHasLostAnyOfItsRows` guards against false refusals.
