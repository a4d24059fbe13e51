# A repeat's two indels vanished from two BGEN batches

**Found by** an independent tester (a model).

**How it showed.** Both batches listed `C>CA` and `CA>C`, under the same two IDs. Both variants lost their rows.

**Cause.** Each batch's records were doubtful because the other had both directions, whatever their IDs.

**Fix.** `IndelPairs` joins batches that each list both under the same two IDs, also where one has ALT first. The warning that indels lack samples no longer comes when both rows have the same batches. Pairs without IDs that tell them apart stay doubtful, and are counted.

**Test.** `NamesOfVariantsTest.batchesThatNameBothIndelsOfARepeatAreJoined`.

**Cost.** None known; not measured.
