# A model of few variants multiplied strangers' BETA

**Found by** `roost verify`, after [the real night on eight machines](../real-night-with-lanes.md). Every BETA and SE of the phenotype that it refitted was 4.7% too large, with the right P. The release passed on the same data, so the fault came with [the axes of ancestry](../ancestry-is-no-kinship.md), and was never released.

**Cause.** The benchmark's model has 364 linked variants. Runs of linked variants make large axes too, and axes of like size mix across contigs. A probe that is regressed on such an axis takes in the block's own variants, which the block then predicts, as it would for relatives.
The tests had only unlinked variants. A real model's 1,000 evenly spaced variants are hardly linked, and few of them lie in a probe.

**Fix.** An axis counts only if the two halves of the genome show it alike, beyond what the covariates explain.

**Test.** `AncestryAndKinshipTest.norDoesLinkageInAModelOfFewVariants`, where the factor was 1.295. The whole class passes on four seeds. The night was then run again, and passed `roost verify`.

**Cost.** One pass over the 1,000 variants for each axis, where all had shared one. It was not timed by itself.
