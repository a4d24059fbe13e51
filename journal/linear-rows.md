# Linear rows, and what surrounds the kernel

**Problem.** The aims on `genomes` were 25 µs for a linear row as one of 100, 200 µs for a lone phenotype, and a table of 1,000 phenotypes ready in 60 s.
[The earlier kernel](many-phenotypes.md) spent over half of its time on a variant's 5,400 uncalled samples, much of it waiting for memory.

All times are CPU times on a shared AMD EPYC with AVX-512, under a load of 30 to 210 on 32 cores. Runs of the same code differ by a fifth.

## Results
The reducer alone, on one thread, from values in memory to printed text:

| µs a row | Before | After |
|---|---|---|
| One phenotype, warm | 319, 336, 352 | 206, 199, 230 |
| One of 100, with compiling | 45, 44, 42 | 31, 30, 31 |
| One of 16 that lack 30 to 90% of the samples; one run | 97 | 81 |
| With `--min-mac 20`, over all variants: one; one of 100; one run | Not measured | 77; 8.5 |
| A variant that `--min-mac` rules out | Not measured | 22, whatever the phenotypes |
| **Worse:** a reducer with only 50 variants, in ms: one; 100; one run | 37; 290 | 51; 360 |

**On a cluster, both aims for rows are missed.** `bench/phenotypes --sizes` counts all processes of three local workers. Between 711 and 6,777 variants, a further row cost 68 and 48 µs as one of 100,
and 570 and 389 alone. Between 105 and 9,286 variants a lone row cost 746 to 1,040. These cohorts are too small: the fixed part is several times the difference,
and the larger scan is cut into more pieces, each of which starts anew. The release was not run beside them.

**Roofline.** Σrx over the uncalled is 113,000 multiply-adds a row: 2.2 µs at two vectors a cycle. It takes 10, of which 6 are multiplying.
The rest of a row of 100 is 9 µs for the samples that lack the phenotype, 3 for the solve and its bound, and 7 for carriers, batches' totals and text.

## Floats, with a proof
Floats put twice the samples in a cache. So each tile of covariates and residuals is rounded to floats as it is visited.
H = Σxxᵀ is summed in floats, by chunks of 128. s = Σrx is summed in doubles, so only its factors are rounded. The phenotype is first fitted to the covariates, which keeps s small.

With u = 2⁻²⁴, each term of H is rounded at most m = 130 + the chunks times. For coefficients v, let S(v) = Σ|vⱼ|√Σxⱼ², I(v) = √Σv²n over the levels' intercepts, and N = S + I,
with all sums over what was added in floats. Let b and c be the computed coefficients of the genotype and the phenotype. By Cauchy-Schwarz:

- bᵀHc errs by at most mu(N(b)N(c) − I(b)I(c)), since the counts are exact;
- b·s errs by at most u√Σr² (2S(b) + I(b)), and Σr² by 2uΣr².

These are the first-order errors of U, and with b = c of V and the residual squares. If H is right to a share ε ≤ 0.01, the higher orders add at most 2ε and 4ε of them.
A row keeps its floats if all of that, with the doubles' own bound, is under 8 × 10⁻⁶ of T or of 1. Otherwise it is summed again in doubles, and then fitted from its samples.

None of 152,000 tested rows fell back, on the generated table and on one with heavy-tailed covariates, age squared and traits of one sex.
For three phenotypes of each, every row was also made in doubles: the worst difference was 1.0 × 10⁻⁸, and 0.08 of the row's bound.

| Not built, by arithmetic | Why |
|---|---|
| s summed in floats too | Its proved bound fails for common variants and for outlying carriers, so a second kernel would stay |
| Leverage and one more product in place of H | It helps only a lone phenotype, and settles few common variants |
| One fit of the genotype for all phenotypes | Each lacks other samples, which moves T by 10⁻⁵ and its bound by far more |

## One method for any share of missing phenotypes
Each phenotype corrects the shared sums by those of its minority: the samples that lack it, or those that have it if they are fewer. A block's uncalled samples are sorted by slot once,
so a phenotype visits only its own. That replaced four kinds of block and the kernel with weights. It came with the floats, and the two were not timed apart.

| Tried | Result |
|---|---|
| Chunks of 128 for 64 | 27.9 against 29.0; kept, though within the noise |
| Tiles of 384 or 1,536 KiB for 768; panels of 64; no vector bounds checks; compiling sooner | Within the noise |
| Huge pages | 8% in two runs, and nothing when both versions shared one core |
| Fetching the minority's lists ahead | 33.7 against 34.4 on one core; taken out |

My wrong guess was two multiply-adds of 512 bits a cycle. By the profile both inner loops run at about one.

## Around the kernel
| Change | Gain by itself |
|---|---|
| The table's columns are unpacked 256 values at a time, and not one by one | 100 phenotypes: reading and checking from 24 to 11 core-seconds, and the study from 14 to 6. Fitting the covariates and summing the batches in advance then brought the study back to 14 |
| One phenotype is fitted alone first, so that eight threads don't run vector code before it is compiled | The study took 47 core-seconds once without it, and 14 twice with it. Other runs without it, on crowded cores, took 10 to 20 |
| A worker checksums the staged table after each shared build, and not after each task | Not timed. It spares each piece of a reduce one read of the table, 1.9 GB at 1,000 phenotypes |
| `--min-mac` goes by the pieces' counts | See above |
| A variant whose pieces are all flipped is not turned round | Not timed |

**1,000 phenotypes,** 800 of them diseases, in one process on eight shared cores with 12 GB: 17 s for the table and 36 s for the study, or 235 core-seconds.
On three workers with two cores and 4 GB each, a scan of 107 variants took 192 s, and 195 core-seconds for each worker. Of those, 33 were the worker's own process. Each is one run.
Workers of eight cores were not tried.

## Left
- A staged table passes through the rack's cache even on a worker that stores it and is alone in its rack. With 562 MB, that worker spent 7 to 9 core-seconds on a tiny scan; `cp` takes 0.3.
- Each block converts every slot's covariates, however few it needs.
- With `--loco`, the models are fitted again for each contig. That has not been timed at a biobank's size.
