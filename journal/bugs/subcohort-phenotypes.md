# Phenotypes of a sub-cohort failed the scan after its maps

**Found by** an independent model tester (`answers`).

**How it showed.** A dozen phenotypes that only a birth cohort had, with age and its square as covariates, left "no memory".

**Cause.** Each such phenotype kept a copy of the covariates for the whole cohort, which no check before the maps counted.

**Fix.** All phenotypes share one design. A row that it serves too poorly is [fitted from its own samples](covariates-dropped.md), and such fits take turns with a fixed share of the heap.

**Test.** `LinearRowsTest.manyPhenotypesOfABirthCohortNeedNoMemoryOfTheirOwn`.

**Cost.** Those rows are slower, most of all for a large phenotype that lacks just the samples with an extreme covariate.
