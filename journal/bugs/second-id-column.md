# A second column of ids was fitted as a covariate

Found by an independent model tester (`inputs`).

**How it showed.** `ID_2` beside `ID_1` changed every row.

**Cause.** The default took every column but IID and FID.

**Fix.** A column that repeats the ids wherever it has a value is left out of the defaults, with a line in the summary (`IdEcho`). So is pandas's `Unnamed: 0`.

**Test.** `ChoiceTest.aSecondColumnOfIdsIsTakenOnlyByName` and `aSecondColumnOfIdsIsNoPhenotype`. **Cost.** None known.
