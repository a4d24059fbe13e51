# Null variants with 11 to 20 carriers were not calibrated

**Found by** an independent model tester (`answers`).

**How it showed.** With 1 case in 500, nearly 3% of such rows reached P ≤ 0.01. One carrier who was a case gave 0.005, where the chance is 0.022.

**Cause.** Past ten carriers, whole calls got a saddlepoint with no correction for continuity. That is too bold wherever few cases are expected among the carriers, however many they are.

**Fix.** Every saddlepoint starts half a step nearer 0. The step is that of the samples which make up the tails, so weightless carriers don't count, and small dosages get a small one.

**Test.** `CaseControlRowsTest.noCountOfCarriersReachesALevelOverTwiceTooOften` holds P against the binomial chance, for counts of carriers from 1 to 60.

**Cost.** P is larger for rare variants, by up to about one power of ten for the strongest hits.
