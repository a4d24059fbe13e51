# The diseases' dear rows

**Problem.** Most of a disease's rows take one step from their sums. The few that take more cost as much as all others on the imputed night, and one row in 400,000 took 10.6 s.

## Rows that cost seconds

A pass in floats takes 3 to 8 ms at 500,000 samples, and a round in doubles about 30 times that. To find the ways from one to the other, rows were forced through the exact fit, and each refusal was counted.

| Way to the doubles | Where it showed | Now |
|---|---|---|
| The penalty takes much of the effect's curvature, or V is under 0.001 | The row of the slice | Floats |
| A carrier has great leverage, as a level's only case | 20 of 4,500 rows of `RowBench` with 400 levels | Floats |
| The effect lies beyond ±30, where the search for its start gave up | 174 of 800 poorly imputed rows | Floats |
| A tail tilts some log odds by over 40 | 3 of another 800 | Floats, unless those log odds were under −20 |
| Firth's fit takes over 60 passes | Rows of 2,000 samples with a few cases | Longer steps, and up to 180 passes |
| The covariates separate some cases, so the null fit has no end | The same | Doubles, after 60 passes. Such rows have few samples |
| The covariates leave under 1e-5 of the genotype | A variant given to `--condition`, and its copies | Doubles |
| The matrix is too ill-conditioned for floats, or its rank can't be confirmed | Ill-posed random designs | Doubles |
| Under 1,024 slots, over 128 columns, or a row with under a 64th of the slots | | Doubles, which are then quick or the only way |

The first two were refusals of a point that was probably the peak. The sums of one pass can't tell a flat peak from a ridge, or one of two peaks from the saddle between them.
The doubles could tell only because they start with a nudge and go on until they are still, and floats can do both. `Crawl` also lengthens each step by the curvature that the last one met. Such rows take 20 to 45 passes.

- Bracketing the effect until its slope changes sign was the first plan. It would have mended only the first way, since the second is a saddle among the covariates.
- **I had guessed** that flat peaks were the common way. Effects beyond ±30 were thirty times as common in poorly imputed variants.
- Of 3,942 rows of 300 random designs that floats settled, four ended at another BETA than the doubles'. The independent fit has the same peaks for three, to five digits. The fourth is a quarter of the accuracy from the nearest that it finds.
- One design in 150 has a row that uses 13% of the accuracy, as it did before: a log₁₀ P of −717.5 for −714.7.
