# How far U steps with dosages

**The problem.** The saddlepoint starts half a step nearer 0, since U moves in steps for whole calls. It did so for all dosages too, though spread-out ones smooth the steps away. [P was then 3 to 9 times too large](bugs/spread-dosages-p-too-large.md).

**The trial.** Each rule was held to the exact distribution of U, by FFT: 4,000 people without covariates, 3 to 100 carriers, and case rates of 0.002, 0.03 and 0.3. The 18 kinds of dosages were six qualities of imputation, jittered calls, noise in non-carriers, scaled calls, halves, uniform dosages and jittered haploid calls. "Boldest" is the largest share of null rows at a level, over that level, from 0.05 to 1e-7. The promise is at most 2.

The *blur* of a step h is Σw − |Σw exp(2πi g/h)|. It is 0 on a lattice, and U's steps fade about as exp(−blur). Each rule takes the h that leaves the most.

| Share of the half step | Boldest, diploid | Boldest, haploid | Too large by over 0.15 + 3%, at a middling quality |
|---|---|---|---|
| All, as before | 0.8 | 1.2 | 92% |
| None | 16.6 | 5.8 | 4% |
| exp(−blur), null weights | 1.0 | 1.2 | 56% |
| exp(−blur), weights at the saddlepoint | 1.0 | 1.2 | 35% |
| **exp(−2 blur), the same** | 1.2 | 1.6 | 20% |
| exp(−4 blur), the same | 1.8 | 1.9 | 12% |
| exp(−8 blur), the same | 2.7 | 2.2 | 5% |

**The choice.** exp(−2 blur) keeps a margin, and was nowhere too small by more than the tolerance. With 32 carriers and 120 cases it was within it on both sides, for the four poorest qualities. `Lattice` differs from the trial in which steps it tries: it scales them to the spread about the median, and the trial always tried one copy. `DosageTailsTest` holds the code itself to a convolution.

Whole calls keep their stride, and so their P. So do rows where half a stride moves P by under 5%. A row from a draw counts the doubt about its blur in its error figure, so some need a larger draw. In one design of 30,000 people, 117 of 120 rows came from a draw both before and after. Nothing was timed.

**Wrong guess.** The specification asks for the half step for whole calls only, so dropping it for all dosages looked right. But calls with a jitter of 0.02 then reach a level 16.6 times too often.

**What remains.** Where few carriers can be cases, or dosages are nearly whole, U is lumpy. The exact P then falls across each lump, and a smooth formula can't follow it. P stays on the large side there. Following it would take a convolution for each row.

**A trial of that convolution,** in numpy: 4,000 people, 100 cases, a true effect, and dosages in 255ths. Each line has about 60 variants, and gives the median and the 90th percentile of a difference in the upper tail's log₁₀.

| Clarity of the imputation | Rounded calls, less exact | Exact, if carriers' dosages move by a 255th | Hits at 5e-8: calls, exact |
|---|---|---|---|
| 5 | 0.60, 1.08 | 0.01, 0.02 | 14, 18 |
| 7 | 0.09, 0.79 | 0.13, 0.57 | 18, 19 |
| 20 | 0, 0 | 0.23, 0.63 | 17, 17 |

At a clarity of 5 the present rule already follows most of the gain. From 7 on, the exact P depends on a dosage's last bit about as much as it differs from the calls', and it won one hit in 35. Two formats of one cohort would then disagree beyond the stated accuracy. So it was not built, and `DosageTailsTest` has a `@KnownBug`.
