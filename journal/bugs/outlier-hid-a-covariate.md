# A huge outlier in a group without called cases hid its covariate

**Wrong answer.** Z was 2.97 where it should be 1.53. One sample had a covariate of 300,000 standard deviations or more, and the variant had no call for any case of that sample's array.
The array's intercept should then fall without end, and free the covariate's slope. In floats, rounding halted it near −15, where the outlier still held the slope at 0. So the row was not adjusted for that covariate.
Merged and separate files both showed it. At 30,000 standard deviations the rows were right.

**Fix.** If the covariates have an outlier, a quick fit must keep clearly more information than rounding in every direction. Other rows get the full fit, which already went on until such a weight was gone.
A limit on the fit's steps didn't work, since it halted after only 14.

**Test.** `TiersTest.aHugeOutlierInAGroupWithoutCalledCases`, seen failing.
