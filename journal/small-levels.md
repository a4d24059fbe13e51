# Small levels

## The problem

An intercept that is fitted to m samples takes an m-th of a disease's V, and inflates its covariates' log odds. [Matched pairs doubled χ²](bugs/matched-sets-make-hits.md). Gene tests need levels of two for [their gaps](gaps-make-levels.md), and an earlier try with plain intercepts [had to be undone](bugs/pooled-kits-make-gene-hits.md).

## The design

The package `levels` has one fit for any number of levels, apart from the tiers of `casecontrol`. It serves single variants, gene tests and [the sexes on X](bugs/recessive-on-x-finds-the-sex.md).

| Question | Chosen | Other options |
|---|---|---|
| The fit | A level's log odds and weights are multiplied by m/(m − 1), where m = (Σw)²/Σw². That is exact for pairs, and one formula for all sizes | The exact conditional likelihood needs a recursion for each pair of covariates, and a second method for large levels. Not built. With plain m, a numpy prototype left χ² at 1.11 |
| The tail | Levels of up to 32 have their exact cumulant function, given their cases. Larger ones have independent terms | **A departure.** The prototype widens independent terms everywhere. By hand, 30 pairs that all go one way then get about 4e-8, for an exact 1.9e-9. The fit's own formula as the cumulant function is exact for pairs, but by hand 20 times too bold for ten sets of four |
| BETA | Firth's, along the adjusted genotype, with each level's intercept fitted anew | With the intercepts held, a log odds ratio of 2 comes out near 1.5, by hand |
| Where | A step after the usual test, which keeps its counts and its reasons for NA | Factors in every tier and kernel: some 6,000 lines whose error figures would all change |
| When | By the share of each row's V that lies in small levels (`SmallLevels`). A disease whose least level is large pays one comparison | By the phenotype: a variant that is private to 200 pairs beside 24,000 others still has a χ² of 2. So has one of a batch with two samples of each large level. Both are tests |
| Mild cases | Up to 10%, or for an unremarkable row of a study with few small levels, V is only raised | A fit for each. By arithmetic, plates of 40 would cost a pass over all samples for every row |

**A wrong guess.** The row's share was first taken from Σg. A small site in which all are carriers then counted in full, though it adds nothing to V, and Z came out 3% too small. It now uses each level's variance.

## What was measured

`SmallLevelsTest` holds Z to conditional logistic regression, P to the exact binomial, and BETA to the true effect.

**Many covariates beside pairs** are overfitted too. With 300 pairs across 50 batches, null genes reached 0.001 19 times too often. So V is also raised by the share that the covariates' leverages take. For 200 pairs across 50 plates that factor was 1.44, and the mean χ² then 1.02.

**Cost.** A table has at most 1,000 levels, so a study that is all small levels has few samples. A row's own fit passes over its called samples two or three times, or once if nobody lacks a call. The cost of the check of each row at 500,000 samples was not measured.

**A level of 66 can count as small.** A tester saw \|Z\| 6% under the plain fit's in a level of 66 with one case. The shortfall is Σw²/(Σw)², so unlike risks make it large. In numpy, with log odds that spread by 1.5 or 2, it was about 10% in many such levels. There the plain V was 5% to 7% too small for a random carrier, and the raised one 5% too large. So the plain fit is no yardstick, and the raise errs by 2.5% of Z on the safe side. The manual's example was too broad, and is mended.

## Terms beyond reach

Where covariates nearly separate the outcomes, g̃ can be 1e8 for a sample that is all but sure, and [the saddlepoint's formula fails](bugs/conditional-tail-of-sure-samples.md). So the tail is that of g̃ held within the score plus three standard deviations.

A floor of twice the most copies would have spared ordinary rows any change. But by arithmetic, a term of 40 times the score can still make P 12 times too small, and one of 2.5 times only 1.3. No test's row moved beyond its tolerance without the floor.

A held term still counts as a lump. In one design, with a chance of that lump not far under the tail's, 2e-10 became 2e-9.

## What is left

- Only the categorical covariate with the most levels is conditioned on, or in gene tests the batches if they are more. A second one gets plain columns, which only raise V.
