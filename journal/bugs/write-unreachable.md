# A write failed with an undocumented code

**Found by** an independent tester (a model). With all workers dead, a Java write threw `UNREACHABLE`.

**Cause.** `Pipelines` passes a failure on unchanged if every head that it tried has other keys. That was also true when it had no head left to try.

**Fix.** It takes at least one such head. Otherwise the code is `UNAVAILABLE`.

**Test.** `WriteTest.aWriteIsUnavailableOnceAllWorkersHaveDied`.
