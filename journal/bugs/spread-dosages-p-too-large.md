# Spread-out dosages got too large a P

**Found by** an independent tester (a model).

**How it showed.** With 4,000 people, 120 cases and poorly imputed alleles of frequency 0.004, case/control P was 3 to 9 times the exact one, such as 2.5e-6 for 4.9e-7.

**Cause.** The saddlepoint started half a step nearer 0, though U has no steps for such dosages. The tests' oracle had the same rule.

**Fix.** The half step [fades as the dosages blur it](../dosage-steps.md), in every tier and in burden tests. The tester's 12 rows are now within 2% of the exact P.

**Test.** `DosageTailsTest` holds P to an exact convolution from both sides, and 5 of its 10 designs failed before. The oracle has the new rule. The [vague haploid design](vague-haploid-dosages-p-too-large.md) had P = 0.0159 after this fix and has 0.0146 today, for an exact 0.0117. Its test asks for a P between the exact one and the earlier 0.0185.
