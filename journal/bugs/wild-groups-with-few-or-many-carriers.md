# Variants of a group with wild values were too bold with very few or very many carriers

**Found by** an independent tester (a model), on real processes.

**How it showed.** A component set 8% of 30,000 people apart, and two or ten of them had wild values. Null variants that were private to them reached 0.001 seven to nine times too often, with two or three carriers, and with 1,200.

**Cause.** Three carriers are too few for a cut among 500 groups. With over 1,024 there was no search, and the wild values' own fourth moment hid that White's variance was larger.

**Fix.** [The wild values help to find the group, and a doubtful variance calls for a search](../pools-by-genotype.md#very-few-and-very-many-carriers). That entry has the cost.

**Test.** `WildGroupsTest`, seen failing for 1, 2, 3 and 1,200 carriers. `CalibrationSweepTest` draws such studies too.
