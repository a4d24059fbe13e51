# Firth's fit could stop short of its peak

**Found by** 500 new random designs of 400 samples, of which three missed on BETA.

**How it showed.** A row of 38 samples had BETA 2.9 with SE 1.8, where the peaks are at 2.0 and 4.5. P is not affected.

**Cause.** The fit stopped once its steps had shrunk at a rate that promised little more. They also do so on the way past a saddle.

**Fix.** That rule is deleted. The fit goes on until a step is under a millionth of a standard error.
The other two designs, 600065 and 600254, are no misses: their BETA doesn't move under a far stricter limit, and with random starts the test's oracle finds the first one's peak too. It didn't find the second's.

**Test.** `RandomDesignsTest.firthsFitDoesNotStopWhereItsStepsOnlyShrinkForAWhile`. **Cost.** More rounds of Firth's fit in every case/control row, not timed apart.

**Checked again.** A search from 300 random starts, written apart with scipy, finds 600254's BETA of 1.322 as a true peak, whose curvature is negative in every direction.
It is not the highest, which is at 1.04. Of 1,764 rows of 63 such designs, all were peaks and 58 were not the highest. The highest can be of no use, as with
a BETA of −915 for −1.9 where the covariates nearly separate the cases. So the fit stays with the peak that lies uphill from the null model.
