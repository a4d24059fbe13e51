# `roost genotypes` wrote withdrawn people, and doubled or merged others

Found by an independent tester (a model): `genotypes-writes-removed-people`, `genotypes-writes-each-person-twice`, `genotypes-takes-two-clinics-for-one` and `genotypes-refuses-a-fam-beside-its-vcf`.

**How it showed.** With a VCF of `P100_P100`, five withdrawn people were all written. Beside a file of `P100`, 60 people became 120. Two clinics' 120 became 60, or were refused.

**Cause.** The command took a VCF's whole name for the IID, and an IID for a person. It then dropped the FIDs that would have matched the joined names.

**Fix.** [People are told apart by their names and variants](../who-is-who.md), and what stays unclear is refused. Lists find PLINK's joined names in every command.

**Cost.** Files that give most people other FIDs, and share no variant, are now refused.

**Tests.** `WhoIsWhoTest`, `CohortSpellingsTest`.

## Three more ways

Another independent tester (a model) found these in the fix. Each ended with exit 0, and each is now refused with a remedy. The tests are in `WhoIsWhoTest`.

**`genotypes-keeps-another-clinics-namesakes`.** `--keep` took `B 1` for `A 1`, since a file's FID may be a plate. It now trusts FIDs, as a scan does. `--remove` still guesses, unless the list itself uses the file's FID. The cost: files with plates need a `--keep` of IIDs alone. Tests: `anotherClinicsConsentKeepsNobody`, `aFidIsNoPlateIfTheListHasItToo`.

**`genotypes-writes-regenotyped-withdrawn`.** A variant with both `P100` and `F0_P100` made them two people, so `--remove P100` left the second. A list must now treat both names alike. The cost: two people who are really named so must be renamed to be parted. If no list parts them, they are still written as two. Test: `aListMayNotPartTwoNamesThatMayBeOnePersons`.

**`genotypes-writes-removed-short-ids`.** `F0 1001` only warned beside `1001_1001`, which might be a member of family 1001. That excuse now needs another name that shows such numbering, as `2_1` does for `1_1`. A line with a repeated IID under a third FID only warned too, and is refused unless people are numbered within families. Both also hold for scans. Tests: `aShortIidMayBeDoubledUnlessItNumbersAFamilysMembers`, `aRepeatedIidUnderAThirdFidIsRefused`.

## What those left

Two more were known issues, and reading found two beside them. All four are now refused with a remedy. The tests are in `WhoIsWhoTest`.

**`plate 1001` beside `F0_1001`** only warned, since a short number after a FID is anyone's. `JoinedIds` now asks whether the ids' endings repeat, as those of families do. If they don't, an ending names one person. That replaces the rule for `1001_1001`. Without a table, `--remove` holds `plate_P3` and `P3_P3` against `F3_P3` likewise. Test: `refusesALineThatOnlyResemblesAName`.

**`--keep` with `B 1` kept clinic A's `1`** if A's files had no FIDs. A FID that can't be compared is now refused if the list itself repeats its IIDs, also in a scan. Without a table it is also refused before a short number. Tests: `norIfTheFilesHaveNoFids`, `aFidThatTheFilesLackMayKeepAnIdButNoShortNumber`.

**`plate1_P3` was removed, and `plate2_P3` written.** `Repeats` finds the few IIDs that two files share under other FIDs, and no list may part those. Test: `aListMayNotPartSomeoneWhoIsOnTwoPlates`.

**Cost.** A consortium's list with `OSL_42` is refused by `roost genotypes --remove` beside a sample `BER_42`, until the line is taken out.

**Left.** Two cases have the very names of a sound input. A whole plate that was run again under another FID looks like a second clinic (`aWithdrawalFindsSomeoneWhoseWholePlateWasRunAgain` is a known bug). And a `--keep` with only `B P1` looks like a `.fam` of the files' own `P1`, if those have no FIDs.

## Two faults in the rule for plates

An independent tester (a model) found both. The tests are in `WhoIsWhoTest`.

**`genotypes-writes-withdrawn-of-second-plate`.** `Plate_01 P3` was removed and `Plate_02_P3` written, since only the first underscore could end a FID. `Repeats` now tries each length of an ending. Test: `norIfThePlatesHaveUnderscores`.

**`genotypes-refuses-lists-of-two-clinics`.** A `--keep` of exact ids was refused, since `OSL_91148` and `BER_91148` look like one person on two plates. The rule now holds only for `--remove`: a `--keep` names the very sample that is written. Test: `aKeepMayPartTwoClinicsPeopleWhoShareANumber`.

**Cost.** No name tells the two cases apart. So a `--remove` of one such stranger is still refused, and a `--keep` that has someone's second plate writes her, as it did in the last release.

## The calls decide

That left three known issues: a whole plate that was run again, a `--keep` of someone's second plate, and a `--keep` with one line of another clinic. Reading found a fourth, with both runs in one file.

**Cause.** Names alone decided who is a repeat, by a tenth of a file.

**Fix.** [A list may part namesakes only if their calls differ](../who-is-who.md#lists-that-part-namesakes). That replaces `Repeats`. A `--keep` whose FIDs may be clinics is refused where the files have none.

**Cost.** A list that parts strangers of one IID is refused if the chosen variants are too few to show it. `--keep` can't choose one of a person's two runs. A scan refuses a `--keep` with one IID under two FIDs, if its table has no FIDs.

**Tests.** In `WhoIsWhoTest`: `aWithdrawalFindsSomeoneWhoseWholePlateWasRunAgain`, the two after it, `aKeepMayNotPartSomeoneWhoIsOnTwoPlatesEither`, `oneLineOfAnotherClinicKeepsNobody`.
