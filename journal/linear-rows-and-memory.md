# Linear rows and memory

**Problem.** The targets for a linear row at 500,000 samples are 10 µs for rare calls, and 25 for common calls and dense dosages.
Three quarters of the imputed night's variants have about 10,000 dosages that are not 0, and nobody had profiled those.

## Results

CPU µs a row by `RowBench`, from coded pieces to Parquet, with 500,000 samples and 200 phenotypes. The versions took turns three times on an AMD EPYC VM of 32 cores, which ran seven such benchmarks at once.
Each range is of the second and third passes. This was before the last change in the next table.

| | Variants | `31fba774` | After | Target |
|---|---|---|---|---|
| Rare calls, with absent batches | 2,000 | 30 to 35 | 23 to 30 | 10 |
| Rare calls, in all batches | 2,000 | 32 to 35 | 29 to 34 | 10 |
| Common calls | 640 | 98 to 113 | 92 to 108 | 25 |
| Dosages, 2% not 0 | 2,000 | 31 to 35 | 12 to 15 | 10 |
| Dosages, 20% not 0 | 256 | 83 to 100 | 79 to 95 | 25 |
| Dense dosages | 256 | 93 to 132 | 89 to 110 | 25 |
| The imputed night's mix, for 96 phenotypes whose spread grows with their mean | 800 | 100 to 118 | 71 to 78 | |
| **Worse:** a lone phenotype, the real night's calls | 3,000 | 610 to 810 | 750 to 960 | |
| **Worse:** a lone phenotype, common calls | 640 | 2,700 to 3,500 | 3,900 to 4,900 | |

After that change, rare calls in all batches took 20 to 25 µs with 96 phenotypes on a busy machine.
The lone phenotype's passes last two seconds, and probably still hold compiling. Side by side for eight passes, the last five took 390 to 490 and 410 to 450 µs, and for common calls 1,600 to 2,500 and 1,600 to 2,400.

**Every target is missed.** Only the sparse dosages come near.

## What each change gained

These come from profiles of 64 or 96 phenotypes, on an AMD EPYC under a load of 80 to 180 on 32 cores. Runs differ by a third, so the last line is the only exact comparison.

| Change | µs a row before | After |
|---|---|---|
| A block's listed carriers are sorted by slot once, as its uncalled samples were. A phenotype visits only its minority's, and tests no others. Sparse dosages | 13 | 4 |
| The minority's covariates are not rounded to floats where no call is missing | 9 | 0.3 |
| The equations are factored again only if the sums have changed. Without missing calls they seldom do | 2 | 0.4 |
| Totals over batches start from the nearest of four known sets, as the diseases' do, and are added in registers | 3.6 | 2.1 |
| Σr and Σr² are made while r is packed, so 20 covariates take 20 products and not 24 | Not timed | |
| Strips are turned by interleaving, and not by gathers. Nanoseconds for a dosage, in a loop by itself; diseases gain too | 0.27 | 0.16 |
| For a skewed phenotype, dosages are counted by stratum from lists of those that are not 0 | 22 | Not timed |
| A variant's sums are read through once before its products. The sums over the uncalled, tile by tile in turns in one process | 1 | 0.77 to 0.89 |

With quicker turning, a lone phenotype's common calls take the dense kernel too. That removed their way through lists and bits.

## What stands in the way

| Rare calls, 1.5% missing | Share | Its limit |
|---|---|---|
| Σrx over the uncalled | 32% | 165,000 products in doubles. Its sums go to memory and back for each tile: 24 kB a row |
| Σxxᵀ over the uncalled, shared and of the minority | 24% | 10 ns a sample even in the first cache, since each vector product needs a load |
| Listing the minority's uncalled | 10% | Scattered writes |
| Factoring and the error figure | 13% | Scalar code |
| Parquet, and the rest | 21% | |

A dense row needs 830,000 products in doubles. In registers a core makes 50 × 10⁹ a second, which would take 17 µs. In place, with the machine's other cores busy, the scores ran at 21 × 10⁹, so the products alone took 40.
The minorities' sums take another 20 µs to gather their rows. Decoding 500,000 dosages takes 2 ms, or 20 µs a row at 100 phenotypes.

So the dense target needs fewer products, and floats would need a bound that they don't have. A rare row has no large part left: halving it means halving all five.

## What failed

| Tried | Result |
|---|---|
| One kernel for Σrx, the scores and the minorities, with eleven columns by two vectors, which read the rows where they lie | 25 to 35 × 10⁹ products a second, against 40 to 52 for packed rows. A dense row took half as long again |
| The covariates as doubles in that kernel, so in tiles of 3,072 slots | The sums' traffic to memory went from 24 to 57 kB a row, and the row was slower than before |
| Four vectors by four, five or six columns, and three by seven | All within a tenth of two by eight |
| Tiles of 128 to 1,024 slots for the scores, and 1,024 to 8,192 for the minorities | The present sizes are within 1% of the best |
| Cholesky's method on four rows at once | 5.7% of a row for 6.8%, within the noise. Taken out |
| Σrx in floats, with one more column in doubles along the genotype's regression, by arithmetic | Its bound would hold, but it saves only 40% of that part. Not built |

**A trap.** Under pressure for registers, the compiler widens a vector of floats anew for each product that uses it: 22 conversions where two would do. Adding zero to it stops that.

**My wrong guess** was that packing is waste. It is what lets the products run without bounds checks, and its short loop fetches many rows at once.
