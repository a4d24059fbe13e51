# Males' dosages on X counted half where there was no GT

Found by an independent model tester (`inputs`).

**How it showed.** Males' g was halved on X, and BETA doubled on Y.

**Cause.** A DS with nothing to give its ploidy was taken as diploid.

**Fix.** On X, Y and MT it is an error that asks for GT.

**Test.** `GenotypeRulesTest.refusesADosageOfUnknownPloidyWhereItMayBeHaploid`. **Cost.** Files whose males run to 2 need GT too.
