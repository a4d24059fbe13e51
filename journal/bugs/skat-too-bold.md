# SKAT was too bold for rare diseases and skewed traits

**Found by** an independent tester (a model).

**How it showed.** With 1 case in 200 and weak linkage, null genes reached 0.001 24 times too often, and 2.5e-6 150 to 350 times. With a log-normal trait and five people who carried most variants, they reached 2.5e-6 500 to 800 times too often.

**Cause.** Each column was corrected by itself. So one person's value counted anew in each column that had her, and the chance that any other column would have come out extreme was left out.

**Fix.** [The tail is drawn](../skat-tails.md). In the tester's scripts SKAT now reaches 0.001 0.75 and 0.92 times as often as it should, and 1.25 times without linkage.

**Test.** `DrawnStudiesTest.skatOfResidualsThatAreNotNormal`, `SkatTailsTest`. **Cost.** See the design.
