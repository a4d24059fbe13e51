# When the summary calls a phenotype skewed

A rare variant's T is about the mean of its carriers' values, so it keeps their skew. Simulated with numpy: 4 million null variants of 20 carriers each,
and the share that reached P = 1e-5, as a multiple of the right share.

| Phenotype | Skewness | Excess kurtosis | Too many by |
|---|---|---|---|
| Normal | 0 | 0 | 1.1 |
| Log-normal | 0.5 | 0.4 | 1.9 |
| Log-normal | 1.0 | 1.8 | 5.9 |
| Log-normal | 6.1 | 97 | 269 |
| Laplace | 0 | 3 | 4.1 |

The warning starts above a skewness of 1 or an excess kurtosis of 3, where the excess is about fivefold. At 0.5 it would also name many small samples of normal traits.
Skewness alone would miss the last line.
