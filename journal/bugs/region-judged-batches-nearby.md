# `--region` missed another strand or build, or refused sound arrays

Found by the project's own review, and by seed 160 of `CohortSpellingsTest`.

**How it showed.** A half-flipped array had an A/T SNP joined the wrong way round if its few neighbours agreed. A sound one was refused if it had no neighbour. A batch on another build just dropped out of the rows.

**Cause.** Batches were compared only in the 30 kb that the scan read.

**Fix.** `RegionScanJob` first compares them there. That suffices if 20 SNPs confirm each strand that matters, and the SNPs that all batches have are over a tenth of the others, divided by the number of batches. Otherwise a second stage compares them everywhere, and gives a whole scan's verdict.

| Not chosen | Why |
|---|---|
| More stages in `ScanJob` | Commands and workers of `3ae707c4` count its stages too. So the command takes the new class only once the stored format is 6 |
| A wider window | Every follow-up pays, and an exome and an array may still share nothing |
| A sample of sites kept with each split | It grows with the number of files |

**The test's other two seeds,** 102 and 117, differ by one in a sixth digit under `--condition`, also with no record turned round. The manual allows that for another order of samples, so the test now does too, for that table alone.

**Tests.** `PlinkBatchesTest.aRegionHasItsStrandJudgedByTheWholeGenome` and its two neighbours, and in `UnsoundCohortsTest`, `aSparseBatchWithOtherPlacesShowsAmongDenseOnes`. All were seen failing. `aRegionWhoseBatchesAgreeReadsNothingElse` guards the quick way.

**Cost.** Every follow-up has one more stage. Where it is in doubt, it reads all kept genotypes, without testing them. With `--no-reuse`, each stage decodes the files. Neither was timed.

**The specification's checks,** on the commit of this fix with the new seed 90917: `formats` met 43 of 43 gates, `relatives` 23 of 23, and `genes` 52 of 52. `check` and `calibration` had not ended when this was written.

**A gap in the fix.** An independent tester (a model) found that a probe which one batch lists twice counted as shared by two, so a region passed two builds. Batches are now counted, and not records. `UnsoundCohortsTest.aProbeThatOneBatchRepeatsShowsNoAgreement` shows it.

**The specification's checks,** on the commit of this fix with the new seed 90917: `formats` met 43 of 43 gates, `relatives` 23 of 23, `genes` 52 of 52, and `calibration` 83 of 83. `check` passed all 78 cases.
