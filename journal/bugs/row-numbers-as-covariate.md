# Row numbers were fitted as a covariate

Found by an independent model tester (`inputs2`).

**How it showed.** In a table sorted by the phenotype, a first column `X` or `index` took the effect away.

**Cause.** Only nameless columns were left out.

**Fix.** A column before the ids with such a heading, and whole numbers that never repeat, is used only by name. The summary says so.

**Test.** `ChoiceTest.rowNumbersAreTakenOnlyByName`. **Cost.** None.
