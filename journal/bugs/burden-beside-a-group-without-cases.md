# A burden's effect ignored carriers in a group without cases

**Found by** an independent tester, against a numpy oracle.

**How it showed.** For a disease of one sex, with the other coded as controls, a burden's BETA was 4.9 where the same calls as a variant gave 7.5. Another had an SE of 2.1 for 1.3. P was right.

**Cause.** Firth's fit gives such a group half a case, and a large effect brings its carriers to life. The quick fit of gene tests left them without weight, and its error figure had no term for that.

**Fix.** The figure has that term, and a row takes the full fit where it is large. It is an estimate, which takes a level's certain samples as one group.

**Test.** `GeneStatisticsTest.firthsEffectCountsCarriersInAGroupWithoutCases`.
