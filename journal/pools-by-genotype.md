# Pools that the genotype chooses

**The problem.** [The first design](skewed-phenotypes.md) cut a phenotype's samples into at most 15 strata, by their residuals alone. A tester got [three kinds of false hit, and lost true ones](bugs/strata-missed-groups.md). No threshold cures that. A tree that must foresee every variant's group needs too many leaves, and a tree that cuts wherever residuals are large gives a true hit's carriers a small pool of their own.

## The design

A row with \|T\| ≥ 1.95 gets the largest of three P values. Each is valid where the others may fail.

| P | Pools | It covers |
|---|---|---|
| Student's | | Normal traits |
| By strata | Up to 15 ranges of the variance that `SpreadModel` fits: a shrunk factor for each bin of each covariate that clearly matters. Squares are capped at nine times their mean | One or two carriers in a wide group, and common variants |
| `GatheredTest`, up to 1,024 carriers | The `Cells` in which the row's carriers gather, cut four deep. No residual has a say | Wild values, other shapes, groups that two covariates mark |
| The same, with more carriers | White's variance, if it passes that of the strata by four standard errors | The same |

A stratum is now a range of variance and no leaf, so the number of wide groups can't use them up. A trait whose spread follows no covariate has one stratum.

## Where it departs from the prototype

The prototype, in numpy, had one pool of scaled residuals for each cell, and cut for every variant.

- **Two tails, not one with scaled residuals.** Scaling assumes that groups differ only in scale. By reasoning, it is too bold for a narrow group of a mostly-zero trait, whose few values are as large as anyone's. Each stratum's own residuals need no such assumption, and the old kernels stay.
- **No search for common variants.** Counting 250,000 carriers in 20 covariates, four deep, is some tens of milliseconds by arithmetic, where a row takes 0.1. Sampling the carriers would make results depend on their order. So many carriers show their own variance.
- **A byte for each residual** (`Grades`). A cell's pool is then a count of its members' bytes, and that of all others is the total less the cells'. No pass over all samples is needed.
- **Only clear covariates enter the variance.** Shrinking alone gives a sixth of 900 idle levels a factor, and so would give every trait strata.
- **Normal traits are searched too,** since a group of 30 with 1.5 times the spread passes any test of the whole trait. A row changes only if its cell is wide at 0.02, and that chance times the gathering's is under 1e-6, or 1e-4 for a cell of levels. With 1e-6 for all, one or two carriers in such a group reached 0.001 17 times too often.

## What went wrong on the way

- White's variance was first compared with least squares'. It then added its noise to rows that the strata had right: 1e-8.2 became 1e-7.6.
- The normal tail for a cell's deviate under 1.95 gave 0.14 where the exact chance was under 0.1. It now serves only under 1.
- The bytes are of the phenotype's fit. A huge covariate in a batch that lacks the variant leaves the row other residuals, and a normal trait's row was marked. The row's variance is now compared with the bytes', and if they differ the row makes its own.

## Very few and very many carriers

[Both were still too bold](bugs/wild-groups-with-few-or-many-carriers.md) in a group with wild values.

**Up to 16 carriers.** If one of them has one of the trait's 256 largest residuals, the cells are also sought for them and their *peers*: all whose residuals are at least 0.7 of that one. The larger P stands. A true hit's carriers are their own only peers, so nothing changes for them. This also mends singletons, which the specification excepts.

Strata for wild values would have served too, but they cost every row of the trait. A cheaper correction for the number of groups just lets three carriers through with 12 covariates, and by arithmetic no longer with 20.

All rows with the same peers share a needless cut, and `roost verify` can't foresee it. So its chance is 0.05 for four samples, and falls with the cube of their number.

Two more cases [were too bold](bugs/wild-values-without-peers.md). So a carrier beyond five deviations also gets all others beyond five as peers, in a second search. And the cube is dropped for a cut that holds all of two or more carriers: a needless one then reaches only the few rows whose carriers all lie in it by chance.

Not built: the largest P over all groups that hold the carriers. It is always valid, but by arithmetic it multiplies the P of any two wild carriers by some hundreds.

**Over 1,024.** White's variance is valid beside any wild value, but adds noise, so it stood only if it was clearly larger. Now one that is not clear, but would change P by 1.4 times, calls for the search after all. The smaller of its P and White's stands, since both are valid.

**Cost,** with [the widened ranges](bugs/wild-value-at-a-clusters-edge.md). `RowBench real 0 12 rare:2000 uncommon:1000 common:400`, and `plain` with log-normal traits, in µs of processor time a row. Each is the range of three passes after two, with the three rules off and on side by side, on a shared machine. Rows with |T| under 1.95 run the same code as before.

| | Rare | Up to 1% | Common |
|---|---|---|---|
| Realistic, without | 77–85 | 94–112 | 233–271 |
| Realistic, with | 80–96 | 107–142 | 246–265 |
| Log-normal, without | 63–74 | 86–97 | 269–300 |
| Log-normal, with | 64–76 | 90–104 | 279–325 |

## A small group that spreads a little more

A group of 30 among 3,000 has a level of its own. These are its private variants' shares at 0.001 as multiples of that level, over 300 traits with 400 variants each. In brackets is the share of rows that change if the trait is normal.

| The cell must be wide at | One carrier | Two | Ten |
|---|---|---|---|
| **0.02** | 16 (0) | 0.5 (0.16%) | 1.4 (0.10%) |
| 0.2 | 16 (0) | 0.08 (0.36%) | 0.26 (1.4%) |

So over many traits only singletons fail, and a looser test doesn't reach them, since one carrier gathers nowhere. To reach them, any level that is wide at about 0.1 would have to change its singletons' rows, also in a normal trait, which must keep them. It stays a `@KnownBug`.

## Checks

`CalibrationSweepTest` draws whole studies. The last release fails all three of its null studies, and loses a true hit in one. These passed: 12 studies of up to 20,000 people, and 12 of up to 100,000 with 2,000 variants of each of up to 17 kinds against 8 traits. The large run came before the last mend above.

| The tester's script | Before | After |
|---|---|---|
| A wide first level | 13 to 21 of 4,000 null rows at 5e-8 | Least P 2.5e-4 |
| A wide group of 100 among 200,000 | 5 to 47 | 1.1e-3 |
| Wild values in a component's cluster | 160 times too many at 1e-4 | 2.5e-4, in four traits |
| Three carriers at 25 standard deviations | All 8 lost, at about 1e-5 | All at about 2e-14 |

## Cost

`RowBench plain 0 32 rare:3000 uncommon:1000 common:400 dosages:30`: 500,000 samples and 20 covariates, in µs of processor time a row. Each is the range of three passes after a first, with the old and new code side by side. The machine's load was about 200 on 32 cores, so differences under a fifth are noise.

| | Rare | Up to 1% | Common | Dense dosages |
|---|---|---|---|---|
| Normal, before | 49–52 | 60–66 | 160–168 | 302–625 |
| Normal, after | 53–55 | 65–72 | 153–158 | 385–542 |
| A spread that grows with the mean, before | 41–47 | 60–65 | 169–174 | 385–729 |
| The same, after | 49–58 | 66–71 | 202–214 | 604–896 |

Only rows with \|T\| ≥ 1.95 pay. At first a normal trait's common rows took 192 to 204. Now it skips those with a Σg̃² over 16,384, whose groups are so large that the strata would show them. The first pass, which fits the models, took about 4 core-seconds more for 32 normal traits. These carriers hardly gather, so real rare variants will cost more. That was not measured.

A linear phenotype holds one more byte a sample, also a normal one. A covariate by which some row was cut holds four.

## What is left

- Up to three carriers in a group with only one or two wild values, and one or two in a group that only two covariates mark, can still be too bold.
- A small group of an otherwise normal trait keeps Student's P while chance can explain its spread. In one of four such traits, with 30 samples drawn 1.5 times as wide, its private variants reached 0.001 five times too often, and 20 times with one or two carriers. A sample of a normal trait can look just so, and must keep its rows.
- Indicators are told to be one covariate by marking different samples. Two nested covariates side by side can so be taken as one, which only changes the groups that are tried.
- A curve that the model lacks still counts as noise in a stratum. Cells are centred, but P is never under Student's, which counts that curve too. So centring the strata could win little, and was not built.
- Chance cuts up to one evenly spread variant in 20. In a small cohort, that can raise the P of a hit with very few carriers.
