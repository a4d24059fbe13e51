# Wild values without peers were too bold

**Found by** an independent tester (a model): `wild-values-without-peers-too-bold`.

**How it showed.** Variants of two or three carriers were private to a group with wild values. If the others had such values at a sixth of its rate, 0.001 was reached up to 4 times too often. If five wild values had very unlike sizes, 0.0001 was reached up to 12 times too often.

**Cause.** A cut had to be clearer by the cube of the peers' number, and only values of about the carrier's size were peers.

**Fix.** [All wild values are peers too, and a cut that holds all carriers needs no more than any other](../pools-by-genotype.md#very-few-and-very-many-carriers).

**Cost.** One or two more searches of up to 272 samples, for a row of a skewed phenotype with up to 16 carriers and a far residual. Side by side in `RowBench real 0 12 rare:3000 night:2000`, the last pass took 59 to 65 µs a rare row against 63, and 73 to 75 against 73 to 77 for the night's, with the same bytes.

**Tests.** `WildGroupsTest.soDoThoseOfAGroupWhoseWildValuesAreUnlike` and `soDoThoseOfAGroupWhoseWildValuesTheOthersHaveLessOften`.
