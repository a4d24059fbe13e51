# Names took the wrong variant, or none

Found by an independent tester (a model). The first two came with the one rule for names.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `gene-takes-a-borrowed-id` | A set of deletions that nobody carries tested the SNPs at their positions: P = 4e-15 | A record without ALT lent its ID to every variant that it counts for | It lends it only to one with its REF, and no rsID to one that has its own. The printed ID had the same mistake, and now follows the same rule |
| `printed-id-matches-nothing` | `--extract` missed IDs that the scan prints, after a change of strand or `bcftools norm -a` | Any other alleles at that position were taken for another ALT of the record | They must share its base there. An ID is read on the record's strand, N fits any base, and an ID of several bases names its SNPs |
| `gene-takes-the-opposite-indel` | A set of insertions tested the deletions: P = 1e-15 | Each name in `chr1_P_AT_A;chr1_P_A_AT` could be read turned round | Not if REF is known and another name fits exactly |
| `condition-drops-second-sv` | Of two `<DEL>` with one POS, only the first became a covariate: T = 10.2 for −0.88 | Covariates went by position and alleles | They also go by END, length and, at POS 0, the ID |

**What no reader can tell.** The lone ID `1_100_A_AT` on `AT>A` may have its alleles sorted, as PLINK writes them, or be left over from the insertion. It names the record that has it.

**Tests.** In `NamesOfVariantsTest`: `aRecordWithoutAltLendsNoIdPastAnotherRefOrRsId`, `anIdOutlivesAChangeInTheSpellingOfItsAlleles`, `suchAnIdStillNamesNoOtherAlt` and `anIdThatListsBothIndelsOfARepeatDoesNotTurnOneIntoTheOther`.
Also `ConditionTest.twoVariantsOfOnePlaceAreTwoCovariates`. All were seen failing.
