# An insertion was pooled with a deletion, and one indel was refused as two

Found by independent testers (models), with PLINK's own files. The last two were found while fixing the others.

| How it showed | Cause | Fix |
|---|---|---|
| A VCF's insertion at 0.10 and a `.bed`'s deletion at 0.05 shared an ID, and made one row at 0.67 | A provisional record joined its match whatever its calls said | It is left out if its frequency is far from the match's |
| A gene scan was refused for an indel at 0.4 and 0.6 in two `.bed` files | The two kept their own rows, so the listed ID was ambiguous | A listed ID joins them unless they are far apart. Even then, nothing is refused if no row takes either |
| Batches that each had both of a repeat's indels under one rsID lost both rows | Only IDs could tell the two apart | Their calls do |
| A scan crashed on a repeated MNP that another batch had turned round | A repeat's calls were not stored, but its frequency was read | They are stored wherever they may be read |

[One rule](../one-rule-for-provisional-indels.md) replaces the earlier patches. That entry also shows what no reader can tell.

**What failed.** My first version kept the files' order of alleles if every batch had turned both of a repeat's indels. Another tester (a model) showed that `--condition` by place then took the opposite indel: P = 6e-27 for 0.68. Such rows now get their true alleles, as `NamesOfVariantsTest.aPlaceNamesItsOwnIndelThoughEveryBatchHasTurnedBothOfARepeat` checks. An earlier release's model from one such BGEN has those two the other way round, and would give new samples the wrong one's calls. Fit it again.

**Tests.** `IndelSweepTest`, `NamesOfVariantsTest.aListedIdJoinsACommonIndelThatTwoBatchesHaveTurnedDifferently` and `PlinkBatchesTest.aRepeatedRecordStillHasItsFrequency` were seen failing. The tester's sweep went from 46 wrong cases to 38, of which none is new. Another 133 gained samples.

**Cost.** Provisional indels and their matches are decoded twice, which was not timed. In batches from different continents, up to 3% of common provisional indels lose a batch, with a count and a warning. So do 37 of the sweep's cases, whose frequencies are over 0.5 apart.
