# A wild value at a cluster's edge escaped its pool

**Found by** a large run of `CalibrationSweepTest`: seed 700, with up to 60,000 people and 1,200 variants of each kind.

**How it showed.** A cluster of 217 lay amid a component, and one member at its edge had a value of 54 standard deviations. Of its private null variants with 32 carriers, 14% reached 0.01. Now none of 400 do.

**Cause.** A cut took one bin, or a tail. The cluster spanned several bins, and its outermost held too few samples to be cut. So the one carrier who made the score drew from the pool of everyone else.

**Fix.** A covariate's clearest bin is widened, a bin with carriers at a time, while that makes the gathering clearer (`Cells.widened`). A range pays for there being more ranges than bins. Trying all ranges would have cost every row about seven times the search, by arithmetic.

**Test.** `WildGroupsTest.soDoThoseOfAClusterAmidOthersWhoseWildValueIsAtItsEdge`, seen failing. **Cost.** [With the other changes to the cells](../pools-by-genotype.md#very-few-and-very-many-carriers).

Seeds 700 to 703 then passed, and so did five new ones with up to 50,000 people.
