# Firth's fit could stop short of its peak

**Found by** 500 new random designs of 400 samples, of which three missed on BETA.

**How it showed.** A row of 38 samples had BETA 2.9 with SE 1.8, where the peaks are at 2.0 and 4.5. P is not affected.

**Cause.** The fit stopped once its steps had shrunk at a rate that promised little more. They also do so on the way past a saddle.

**Fix.** That rule is deleted. The fit goes on until a step is under a millionth of a standard error.
The other two designs, 600065 and 600254, are no misses: their BETA doesn't move under a far stricter limit, and with random starts the test's oracle finds the first one's peak too. It didn't find the second's.

**Test.** `RandomDesignsTest.firthsFitDoesNotStopWhereItsStepsOnlyShrinkForAWhile`. **Cost.** More rounds of Firth's fit in every case/control row, not timed apart.
