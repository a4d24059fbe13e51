# Row numbers were fitted as a covariate

Found by an independent model tester (`inputs2`).

**How it showed.** In a table sorted by the phenotype, a first column `X` or `index` took the effect away.

**Cause.** Only nameless columns were left out.

**Fix.** A column before the ids with such a heading, and whole numbers that never repeat, is used only by name. The summary says so.

**Test.** `ChoiceTest.rowNumbersAreTakenOnlyByName`. **Cost.** None.

**A second case.** R's `merge` moves the ids to the front and renames the column `X.x`, so it was fitted again. There `X` may as well be a coordinate, so more proof is asked:
the numbers lie so close that measurements would have repeated one. `ChoiceTest.rowNumbersAreKnownAfterTheIdsToo` shows it. Row numbers of under 20 rows, or of a thin subset, still pass there.

**A third,** from an independent model tester (`clients6`): stacked tables start their numbers again, and the first repeat ended the search. Numbers that mostly count on by one now pass for row numbers too,
as do those before the ids that seldom repeat. `ChoiceTest.rowNumbersMayStartAgainWhereTablesWereJoined` shows it.
