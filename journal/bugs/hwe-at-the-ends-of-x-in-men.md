# `--hwe` dropped the ends of X in an export of men alone

Found by an independent tester (a model).

**How it showed.** PLINK writes a homozygous man as haploid at the ends of X too. With men alone, every diploid call was heterozygous, and sound variants got no row.

**Cause.** The calls look like those of a faulty probe at which every woman is heterozygous. An earlier entry wrongly held that nothing could tell the two apart.

**Fix.** The position does. Up to 2,781,479 and from 153,900,000 on, which covers the pseudoautosomal regions of the usual builds, a variant keeps its row if it passes with all calls taken as diploid. It is counted as untested.

**Test.** `QualityTest.hweKeepsTheEndsOfXInAnExportOfMenAlone`, seen failing. **Cost.** Such a faulty probe within those bounds may keep its row too.
