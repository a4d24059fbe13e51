# Lost rows hid renamed levels from a model

**Found by** an independent tester (a model), in the fix for renamed levels.

**How it showed.** 22 centres were renamed after a fit, and 3% of its samples had left the table. The scan exited 0, and T moved by up to 0.29. The other way round, four corrected cells of 4,000 had a model refused, because they took a level from three people to seven.

**Cause.** Each level's column was judged alone, by its mean and variance. So the same lost rows excused all 21 empty levels, and a rare level's variance doubled easily.

**Fix.** `LevelCounts` compares the sizes of all of a covariate's levels together. A loss only shrinks levels, so their gains are a lower bound on the changed cells. Up to five pass. So do up to 2% of the samples, unless levels with over five people have become empty. It needs only the means, which every stored model has.

**Tests.** `ChangedTableTest.refusesRenamedLevelsThoughRowsAreGone` and `acceptsAFewCorrectionsThatDoubleARareLevel`.

## Two more cases

**Found by** another independent tester (a model). One renamed level of 120 in 4,000 passed with 8% of the rows gone, and T moved by 0.05. And a sound model was refused when a level of eight withdrew and six other cells were corrected.

**Cause.** The model lacks the first level's name, so every unknown name counted for that level, whose lost rows hid the gain. And any six gains beside an empty level were taken for its people.

**Fix.** The first level had one name. So beside the largest unknown level, those that fit into the emptied ones count as recoded. An emptied level counts as withdrawn if the table has lost just that many rows, or up to five more, and the corrections are at most five more than half of them. Both hold for the last release's models too.

**Tests.** `refusesARenamedSmallLevelThoughManyRowsAreGone` and `acceptsAFewCorrectionsBesideAWithdrawnLevel` were seen failing. On real processes, both cases showed before and not after, and the lost rows alone passed.

**What lost.** Counting only the first level's gains would accept a small level that was merged into another, which is refused now. Counting every further unknown name refused a sound model: the fit also drops a level that other covariates imply among its samples.

**Limits.** Lost rows can hide that a small level was merged into another, as `refusesAMergedLevelThoughManyRowsAreGone` shows. So they can a renamed one, if the whole first level is gone. A sound model is refused if a level withdrew, other rows are gone too, and either over five cells were corrected or a smaller level is implied by other covariates.
