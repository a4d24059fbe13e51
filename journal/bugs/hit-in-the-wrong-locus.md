# `--against` called a new locus `kept`

**Found by** an independent tester (a model), with its own clumping of random results.

**How it showed.** Of 825 loci at P ≤ 1e-3 and 100 kb, 9 had the wrong `CHANGE`. The leads were right.

**Cause.** A hit within reach of two leads went to the left one, and not to the better. So the loci's spans were wrong. The test compared only the leads.

**Fix.** A hit is given to a lead only once the leads on both sides of it are known.

**Test.** `LociTest.lociAreThoseOfTakingTheBestHitAgainAndAgain` now compares the spans too.

**Cost.** None.
