# `--max-p` dropped rows at its limit

**Found by** an independent tester (a model): a limit of 0.01000125 dropped 3 of 6,911 rows of diseases.

**Cause.** A row above the limit needs no effect, so it stopped at the first tier that had a P. In the full scan, seeking the effect took it to a later tier, whose P was a little smaller.

**Fix.** A row skips its effect only if its log₁₀ P is above 0.8 times the limit's, plus 1. By the stated accuracy, two tiers differ by at most 0.3 plus 6%. Every row nearer than that takes the full scan's path, and gets its bytes.

**What lost.** Always seeking the effect needs no margin, but costs every row under 0.05 a Firth fit in a scan that writes only hits. The points for the plots can still differ from the full scan's, within the stated accuracy.

**Test.** `MaxPTest`, seen failing.

**Cost.** With a limit of 1e-5, one null row in 1,000 gets an effect that is not written. From about 0.06 on, the option saves no fit. This was not timed.
