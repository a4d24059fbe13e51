# Gaps in a substudy made gene hits

**Found by** an independent tester (a model): `gaps-in-a-substudy-false-genes`.

**How it showed.** The phenotype was measured only in one ancestry, a twentieth of the table, so no covariate had to mark it. Half of it had a kit that lacked sites. Five of 30 null burdens reached 0.001, and SKAT 7e-7.

**Cause.** A gap's mean is found once for all phenotypes, from all samples' calls. It was a twentieth of what the substudy lacked, so the gaps seemed harmless, and the rows got no fit of their own.

**Fix.** `Distortion` multiplies a column's bias by how many times as common its carriers are among those who have the phenotype. The own fit then gives the kit a level. None of the script's 60 burdens reaches 0.01.

**Test.** `SubgroupGapsTest.aKitMakesNoHitInASubstudyThatHasAllCarriers`.

**Cost.** More rows of such phenotypes get a fit of their own.

**Left.** That fit still fills in means that are too small, so only its levels and covariates keep the centre. The script also passes with `--scattered`, where no level helps, though one of its 60 SKAT rows had 2e-4. Means for each phenotype would repeat each variant's regression a thousand times.
