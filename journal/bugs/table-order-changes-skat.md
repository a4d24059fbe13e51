# The table's order changed SKAT

**Found by** an independent tester (a model): `table-order-changes-skat`.

**How it showed.** With a skewed trait and a categorical covariate, a shuffled table moved 56 of 60 P_SKAT, by up to 1.9 times.

**Cause.** The terms of `DrawnScores` take their deviates in turn. Groups of carriers that tie columns together were sorted by their spread, which is often equal, and then stayed in the order of the slots. That follows the order in which the table first names each level.

**Fix.** Those groups are chosen and ordered by their genotypes. The script's 60 rows now keep their P_SKAT.

**Test.** `GeneInvarianceTest.theTablesOrderMovesNoP`. **Cost.** A sort of up to 512 terms for a drawn row, not measured. A drawn P_SKAT differs from that of earlier builds, within its stated accuracy.
