# Rows of means made a case/control phenotype linear

Found by an independent model tester (`clients1`).

**How it showed.** A sheet that ended with Mean and SD gave BETA 0.115 for 0.765.

**Cause.** Only the last row was looked at, for four words.

**Fix.** Every id is, for more labels. Short ones such as N and Max could be samples, so they count only among ids with digits. A label that is on neither list still passes.

**Test.** `TableTextTest.refusesABadShape`. **Cost.** A sample with such a name must be renamed.
