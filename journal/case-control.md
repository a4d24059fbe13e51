# Valid case/control results at the price of a few linear ones

These shortcuts [were wrong on other designs, and are gone](bugs/case-control-shortcuts.md).

**Problem.** The null model was fitted once, on the table. With 100,000 rows of which 1,652 were genotyped, 2,000 null variants gave λ = 14 and 303
genome-wide hits. At 1 case in 100, two thirds of the rows had no P, and an odds ratio of 4 was printed as 105. The right answer needs a logistic fit on each
variant's called samples, a saddlepoint, and Firth's fit. One such null fit takes about 80 ms at 200,000 samples, where a row may take 0.1.

## Three ways to a row
Each has an estimate of its own error, and a row takes the first that passes. All start from the fit on the phenotype's genotyped samples.

| Way | Costs | Share of rows: `night`, 1 case in 100 | `genomes` | `night`, 1 in 2,000 |
|---|---|---|---|---|
| Sums alone. One Newton step comes out of the same solve as the linear test | Nothing more | 99.2% | 92.6% | 78% |
| of which the tails, with one pooled term for each of 0, 1 and 2 copies | 3 terms | 3.6% | 0.3% | 0.4% |
| Carriers. Each gets its own step and term, and everyone else one pooled term and a normal one | The carriers | 0.8% | 7.4% | 22% |
| All called samples, fitted anew | 0.1 to 1 s | 0 of 19,200 | 1 of 32,000 | 1 of 4,800 |

Between the last two is a fit on the variant's batches, which is cached by that set. It serves array batches that differ in their share of cases.

## The limits
Let Δ be a sample's step in log odds, ρ its weighted root mean square, and W = Σw.

| Limit | Why |
|---|---|
| ρ ≤ 0.2 | A second step is of the order of ρ². Scattered missing calls give ρ ≈ 0.01, and half of the batches 0.065 |
| Sums: the carriers' mean Δ, times Z, under 0.015 + 0.005 Z | V moves with it. The sums give that mean for nothing, and V is corrected by it |
| Sums: ρZ under 0.04 + 0.02 Z | Weights also move in ways that the mean doesn't show |
| Sums: ρ² × min(2√V, 0.15√W) under 0.015 | U's second-order term, if a genotype goes with Δ² |
| Pools: V ≥ 10, the covariates explain under a tenth of g, and \|U/V\| ≤ 0.75 | Carriers are then alike enough |
| Carriers: the second-order terms, summed, under 70% of the tolerance | They are measured there, not guessed |
| Offset Firth: \|U/V − β\| × R² under SE / 6; R² × the change in V under 6%; β²V under 0.3 W with Firth's V, and under 0.1 W with the score's; under W / 4 columns | Each is a way in which the covariates would have moved. R² is what they explain of g |
| Far samples: what the step leaves out for them, under 30% of the tolerance | ρ is a mean, and hides a sample with a far covariate. Up to 64 are followed: those beyond 7.5 mean absolute values of a column, which is 6 SD of a normal one |
| Far samples: none with a leverage over 0.3 loses half of its weight | It held a slope in place, and Newton's step then falls far short |
| Far samples, from \|Z\| = 2: their terms differ from normal ones by under 0.1 + 0.005 Z² in ln P | The pools hide them. One at 1,000 SD gave log₁₀ P = −6.0 for −4.1 |
| 500 samples or fewer: always in full | It is cheap, and the approximations are poor |

They come from these expansions, and were then tried against full fits. They are not proofs.

## What failed
- **"U/V will do wherever |Z| < 1.2."** Not for dosages with many small values, whose skew put Firth's estimate over one SE away in 8 of 120 rows. They now get Firth's from |Z| = 0.4.
- **Only the mean step for V.** A new seed found Z = 1.679 for 1.724, with 69 samples. Hence the limit on ρZ, and the rule for few samples.
- **Offset Firth with a carrier at a site without cases.** The SE was 16% too large: Firth's fit gives that site half a case, and the null fit none. Such rows are fitted in full.
- **β²V with Firth's V alone.** Calibration seed 90127 found BETA 3.43 for 3.62, and an SE 10% too small, at 80 carriers among the cases and 2 among the controls of 1,688 samples.
  Such carriers have little weight at the fit, yet take enough cases from the covariates to move them. The score's V now counts too. With the same limit of 0.3 a test of 200 such variants still found one SE 16% too small, so its limit is 0.1.
- **Moving each carrier by its whole step.** That is right for a slope, and too much by Δ²/2 for a small level. Allowing for both sent 10 of 32,000 `genomes` rows
  to the full fit. Taking back half of that term is wrong by Δ²/4 either way, and with a limit of 70% for 50% it left 1.
- **ρ alone, with a covariate that is log-normal or has one value 30 to 100,000 SD out.** Against a fit in numpy, 82 of 13,824 rows missed the tolerance on Z, such as 2.26 for 1.92. Most were of
  variants that a batch lacks. With the limits for far samples none did. The first of them was not enough by itself. A log-normal covariate with σ = 4 still had 1 of 18 rows at twice the tolerance.
- **Little weight as the sign of separation.** Four called samples of a disease of 1 in 10,000 have little weight too.
- **The saddlepoint at the edge of U's range**, as with perfect separation, tends to 1. Chernoff's bound is exact there, so the lesser of the two is used.

## Checks
`CaseControlRowsTest` holds about 1,600 rows to the tolerances, with `-Dseed=N` for new data. After the last change of a limit, no row missed on seeds 1, 2, 3 and 5.
A separate check in numpy, through the command line, passed on a biobank's table, a batch rich in cases, 1 case in 2, 100 and 500, dosages, and calls that are missing by status,
age or ancestry. Null variants were calibrated or conservative in every band of allele counts.

## Left
With 100 cases in 200,000 a row costs several times as much, since a fifth of them go through their carriers. Pools should serve there too, as μ is then so small that
carriers differ only by their weights. With under four cases a column, a quadratic term for the covariates in the offset fit would spare the full one.
