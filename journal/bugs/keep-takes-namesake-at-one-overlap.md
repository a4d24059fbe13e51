# `--keep` took another clinic's namesake if just one number overlapped

**Found by** an independent tester (a model).

**How it showed.** The files had no FIDs. `BER` had 41 of a list's 51 lines, and `BER P159` made `roost genotypes` write another clinic's `P159`.

**Cause.** `ListedSamples` sized a FID by the lines that named a sample, and one such line looked like a family.

**Fix.** All of a FID's lines count too, as the manual says.

**Test.** `WhoIsWhoTest.aClinicIsSizedByAllItsLinesThoughOnlyOneNamesASample`.

**Cost.** A short list with a large family is refused also if the files have only one of its members. IIDs alone still work.
