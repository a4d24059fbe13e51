# Lost rows hid renamed levels from a model

**Found by** an independent tester (a model), in the fix for renamed levels.

**How it showed.** 22 centres were renamed after a fit, and 3% of its samples had left the table. The scan exited 0, and T moved by up to 0.29. The other way round, four corrected cells of 4,000 had a model refused, because they took a level from three people to seven.

**Cause.** Each level's column was judged alone, by its mean and variance. So the same lost rows excused all 21 empty levels, and a rare level's variance doubled easily.

**Fix.** `LevelCounts` compares the sizes of all of a covariate's levels together. A loss only shrinks levels, so their gains are a lower bound on the changed cells. Up to five pass. So do up to 2% of the samples, unless levels with over five people have become empty. It needs only the means, which every stored model has.

**Tests.** `ChangedTableTest.refusesRenamedLevelsThoughRowsAreGone` and `acceptsAFewCorrectionsThatDoubleARareLevel`.

**Limit.** A renamed level is missed if it is smaller than what the first level has lost.

Another tester (a model) showed that limit: a level of 120 in 4,000 passed with 8% of the rows gone, and T moved by 0.05. It also had a sound model refused, when a level of eight withdrew and six other cells were corrected. Counting only what the first level has gained would narrow that. Neither has a test or a fix yet.
