# The check of a model's table erred both ways

Found by an independent tester (a model): `changed-table-misjudged`.

**How it showed.** With 6% of the rows withdrawn, a replaced phenotype and a component divided by 2.54 were accepted. Correcting one height from 1700 to 170 was refused.

**Cause.** The model kept only sums. The check had to allow for anything that the lost rows might have held, and one outlier can be most of a sum of squares.

**Fix.** The model kept some samples' own values, and now keeps [sums over small groups](../model-fits-table.md).
Models of `3ae707c4` have no such values, so they can still be misjudged. A new fit cures that.

**Tests.** In `ChangedTableTest`: `refusesChangedColumnsThoughRowsAreGone` and `acceptsCorrectionsRoundingAndNewCases`, both seen failing. `refusesAnotherUnitInASmallPartOfTheRows` guards what the sums did catch.
