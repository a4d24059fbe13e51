# SKAT's tail

## The problem

For a rare disease or a skewed trait, SKAT corrected each column by itself, and took their joint tail to be normal. [Null genes reached 2.5e-6 150 to 800 times too often](bugs/skat-too-bold.md).

## The design

For a row at 0.05 or less, P is the chance of so large a Q when the carriers' outcomes are drawn anew. `Splitting` finds it with 256 draws. Each round keeps the upper half and stirs it, and so halves P. The widened variances and the shrunk scores are gone.

| Question | Chosen | Other options |
|---|---|---|
| What is drawn | One term for all carriers who have the same variants, from a table of their sum's quantiles. Up to 512 such groups tie columns together, and the others join each column's own term | **A departure.** The numpy prototype draws each carrier, 1,600 times a round. By arithmetic that is 10⁸ draws for a gene of 15,000 carriers at 0.05, and with dosages everyone is a carrier |
| Covariates | Each column is scaled to its variance. If the draws have less correlation than the scores, Q's excess is scaled down to match | The whole projection makes every term touch every column |
| A disease's terms | The exact distribution of the number of cases | |
| A trait's terms | Convolutions of the pools: the [groups in which the row's carriers gather](pools-by-genotype.md), and a blend of the strata for all others | The strata alone. For variants that are private to a group with wild values, 302 of 1,500 null genes reached 0.05 |
| Lumps | Q starts 2% of its excess early, and the deviates' size breaks ties | The prototype stops when all draws are equal, which for a very rare disease is at once |
| Beyond 40 rounds | log P goes on as a power of the normal one's | 330 rounds for 1e-100 |
| Near the normal P | That stays while the drawn one is at most 1.4 times it, and also if the drawn one is smaller | The drawn one always, which adds its noise to rows that don't need it |
| The seed | The set and the phenotype's name | |

## What was measured

`SkatTailsTest` compares twelve seeds with enumeration. These are log₁₀ P for four variants of 20 carriers, some with five more who carry all.

| Cases | Shared | Exact | Least and greatest |
|---|---|---|---|
| 1 in 200 | No | −1.75 | −1.9, −1.7 |
| 1 in 200 | No | −6.74 | −7.1, −6.4 |
| 1 in 2,000 | No | −6.25 | −6.8, −5.9 |
| 1 in 200 | Yes | −5.82 | −6.2, −5.5 |
| 1 in 2,000 | Yes | −7.00 | −7.3, −6.6 |
| 1 in 10 | Yes | −6.88 | −7.0, −6.6 |
| 1 in 200 | No | −21.9 | −23.9, −21.3 |

With 500,000 samples, 20 covariates, and genes of 330 variants in six rows, the draws took 0.7 to 0.9 ms of CPU for the average gene and disease. For a skewed trait they took 4 ms, half of it for the pools, and for a normal one 0.3 ms. A pair took 2 to 7 ms in all before. Each figure is one run of 200 pairs on a busy machine.
