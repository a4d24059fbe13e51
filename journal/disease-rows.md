# The diseases' rows of the real night

**Problem.** The [slice](real-slices.md) cost 60 to 189 µs a row, against 50, and had never been profiled at its size. Diseases are 85% of its rows' time.
The imputed night had not been timed at all.

Times are CPU µs a row at 500,000 samples and 20 covariates, on an AMD EPYC VM with AVX-512. Profiles are of warm passes of `RowBench` under a load of about 100 on 32 cores, where runs differ by a third.
So a small gain was judged against a part of the same profile that had not changed.

## Where the time went

The slice of 30 million rows, in µs for each row of a disease. `RowBench -Down=true plain 32 0 night:1250` has the same shares, but for the first two lines.

| Part | Slice, before | `RowBench`, before | After | Floor |
|---|---|---|---|---|
| Fetching and turning the models, for each block | 12.5 | 1.5 | 0.8 | 0.4 |
| Exact hits | 5.3 | | | 1.7 |
| Sums over the uncalled and the carriers | 22 | 17 | 15 | 5 |
| The second step, for absent batches | 14.5 | 13.6 | 8.4 | 2.5 |
| The totals of a variant's batches | 5.1 | 4.2 | 3.9 | 0.9 |
| Factoring, the first step and its draw | 6.4 | 4.5 | 4.3 | 1 |
| Tails | 3.2 | 2.5 | 1.4 | |
| Rows that fall to the second tier | 3.4 | 3.3 | 2.1 | |

The floors count multiply-adds at the 65 × 10⁹ a second that the products' loop reaches there by itself. The slice's blocks had only 250 variants, and its models lay in files. Both have since changed.

The imputed night was another matter. One row in 210 fell to the second tier, and those rows took nearly half of all time.

## Results

`RowBench` with 96 diseases and Parquet, in turns on a quiet 32-core EPYC VM, with eight of these running side by side and without huge pages. Each figure is one run's last pass, with decoding and output.
That machine took up to twice as long as the busy one for the same rows. The later commit also has other changes to decoding and output.

| µs a row | `31fba774` | After | Target |
|---|---|---|---|
| The night's calls, with absent batches and no hits | 54, 55, 57 | 50, 49, 48 | 50, hits included |
| Rare calls | 26, 28, 25 | 25, 25, 24 | 15: **missed** |
| Common calls | 272, 284, 266 | 267, 258, 264 | 50: **missed**, and no gain |
| The imputed night | 106, 106, 106 | 87, 87, 87 | 100 |
| Dense dosages | 184, 210, 180 | 177, 182, 176 | 50: **missed** |
| 41 covariates with 29 batches, 16 diseases | 4,450, 5,090, 4,840 | 360, 410, 350 | About 210: **missed** |
| A lone disease, the night's calls | 693, 567, 573 | 547, 607, 487 | |
| A lone disease's hit with its whole row, in ms: odds ratio 1.1 | 70, 74, 73 | 59, 65, 43 | |
| The same, odds ratio 2.5 | 102, 115, 93 | 92, 83, 69 | |

On the busy machine, with huge pages, the exact fit alone takes 22 to 24 ms, **against 20,** and 38 ms with its whole row beside 29 batches. With AVX2 the night's rows take about 1.6 times as long.

## What each change gained

| Change | Before | After |
|---|---|---|
| **A tail measures what the covariates do.** It had bounded Σ pull·x and Σ share·x by the farthest carrier, three to four times too long. Now it sums them. Imputed rows that fall, of 25,200 | 125 | 14 |
| The same, with a dense row that falls summed along its covariates. The imputed night | 110 | 66 |
| **The second step has its own kernel.** One pass over the draw gives the remainders and their doubt along the first step's regression. Carriers are drawn like anyone else, and are moved once | 13.6 | 8.4 |
| A second step that just misses tries the next draw, so the first can be smaller. Rows of the night that fall, of 40,000 | 484 | 309 |
| Tiles are turned by shuffles. Gathers took 90 cycles a vector. For blocks of 250 | 6.7 | 5.2 |
| A hit starts from its first step, which mostly saves a pass. The fit in ms: common; rare with absent batches | 23.6; 26.5 | 22.3; 23.6 |
| **A flat effect stays in floats** if no spread is great. Where no case has more than a tiny dosage, Firth's effect is about −10, with V under 0.05. Two imputed rows in 315,000 were such, and in a slice's profile the doubles took 23 s for a few rows | Hundreds of rounds in doubles | 14 to 26 passes |
| **Indicator columns become levels.** A row that loses a small batch's last case had chased its coefficient through ever larger draws. A level without cases is seen at once. 41 covariates with 29 batches | 2,800 | 280 |

**Paths.** One kernel now sums panels of any width, where there were two. The second step no longer uses the second tier's terms. A dense row is tried once, and not first for its doubts.
A lone disease pays for the single kernel: its sums over lists take 165 to 180 µs for 143.

`exact/Climb` branched on four goals in six places, and is now a class for each, with the same bits. It can't replace `LogisticFit`, which takes just the fits that floats can't vouch for.

## What failed

| Tried | Result |
|---|---|
| Tiles that fit the second cache, with 16 or 32 diseases | The sums took 20 to 36 µs for 18. **I had guessed that the terms' misses were the cost.** But each visit to a tile reads and writes 3.6 KB of a variant's sums, and smaller tiles mean more visits |
| Adding into those sums from the registers | Slower. A loop of its own fetches many more lines at once |
| Parts of 250 to 2,100 slots for common carriers | The same time |
| Touching the covariates ahead of their loop | Nothing |
| Batches' totals for 32 variants at once, a few columns at a time | 3.5 for 3.9, with sixty more lines. Widening the floats is the cost, and not memory |
| Decoding the spreads by vectors | Nothing. It waits for memory |
| Packing the members whose weights change, for a matrix product | Nothing, since adding up the strips took as long |
| Counting only the largest of the levels' shares in λ, which is sound as they are disjoint | With 22 centres, 11% of rows fell for 95%. But the second step then needs large draws, and the time was within the noise |
| Scalar doubles for the baseline of the uncalled | Twice the time |

## What stands in the way

- **Common calls** have 110,000 carriers on average. Their 2.3 million products take 31 µs of a row, the sums without covariates 37, and the rows of rare diseases that fall 19.
  By itself that second loop takes 2.4 to 3.2 ns for sixteen diseases, and no variant of it saved over a third. [Two products a sample](matrix-products.md#common-calls-stay-on-lists) need a draw that costs as much.
- **Dense dosages** spend 12 µs on their two products, 16 on the guard, 6 on counts, 17 on tails and 15 on rows that fall. The guard's bound is for the worst direction, and so is about 4.6 times too long in most.
- **Dosages with missing calls or absent batches** stay on lists. Their fit moves by |δ| = 0.6 to 4, and the guard knows a′ only to 0.14√V, where Z allows 0.02.
- **With 35 or more columns and levels,** the uncalled samples' leverages add up to nearly 1, so every row takes the second tier. With 22 centres the night takes about 100 µs.
- **An exact hit** is three or four passes over 46 MB. The matrix and the leverages of Firth's fit take 8 of its 22 ms.
- **With 400 levels** a row takes about 4 ms, in draws of up to 65,000.

## Checks

| Check | Result |
|---|---|
| `TierSweepTest`, 40,010 quick rows of 666 new designs | None failed. 26 were left to the judge, and the worst of the others used all of the accuracy |
| `FirstStepTest` and `CarrierTailsTest`, 40 new designs each | None failed |
| The new designs in which half of the batches list only their own sites, 288 rows | The worst step used 0.09 of the accuracy |
| The same two at 60,000 samples, 40 more designs each | None failed |
| `ExactFitsTest`, 500 new designs | Three had a row that used 8% to 16% of the accuracy, where the test allows an exact fit 5%. `117c0e37` has the same three |
| `ExactFitsTest`, 249 other designs, a release later | None used over 5%. The seeds of those three were not recorded, so they remain unexamined |
| 150 rows with a flat effect | Floats settled 145, all within 5% of the accuracy. The others still take the doubles |
| The specification's cases, and its calibration on a new seed | 78 of 78, and 83 of 83 |
