# A covariate without a name was dropped silently

Found by the project's own review.

**How it showed.** With `--covar` alone, a column headed `Unnamed: 2`, or nothing, was left out with no note.

**Cause.** Every nameless column was taken for row numbers.

**Fix.** It is read, and is an error unless it is empty, or holds row numbers or the ids.

**Test.** `ChoiceTest.valuesWithoutANameAreNotDroppedFromTheCovariates` and `norAreThoseAfterTheLastName`. **Cost.** None known.
