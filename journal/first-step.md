# Case/control rows in one step

**Problem.** Every case/control row fitted its null model again on a draw, which took 40% of a rare row and more of a common one.
With 1.5% of calls missing, one Newton step from the disease's fit is far within the accuracy. But a shortcut needs an error figure for its row, and
[the first try](case-control-tiers.md#options) had found proved bounds eight times too loose.

Times are CPU µs a row in one reducer, by `RowBench`, at 500,000 samples and 20 covariates. The machine had AVX-512 and a load of 50 to 180 on 32 cores.
A core then made 30 to 60 × 10⁹ float products a second, and runs differ by a third. [Matrix products](matrix-products.md) has the results, and the dense kernel.

## The step and its figures

H is Σwxxᵀ over the variant's batches, with the uncalled still in it. It is factored once for neighbours that have the same batches. Lengths are in its norm.
s is Σrx over the called, and the step is δ = H⁻¹s. A sample's spread is xᵀH⁻¹x, and its leverage is w times that.
Let g′ be g less any regression on x, which we call its baseline, and a′ = Σwg′x. The true move of the log odds is d = x·δ*. Then exactly

U = Σg′r − a′·δ* − Σg′(μ(η + d) − μ − wd).

| Quantity | Bound |
|---|---|
| λ, the uncalled samples' share of H in any direction | The sum of their leverages. With absent batches, a factorisation first shows that H kept 0.8 of its share everywhere |
| Σw(x·v)⁴, for any v of length 1 | c + Σw·spread·max(0, spread − c), at the best c. It is about 46/Σw, where the truth is 3/Σw |
| q, the uncalled samples' share along the step | λ, or √(their Σw times that fourth moment) |
| \|δ* − δ\| | \|δ\|√(qλ)/(1 − λ), and the curvature's ψ√Σwd⁴/(1 − λ), where ψ is about ½. A ball that this maps into itself holds δ* |
| The last term of U | ψ√(Σwg′² Σwd⁴), or ψ\|δ*\|² times the carriers' leverages |
| V's first order in d | For whole calls (g − ḡ)² is nearly a line in g, so it follows from Σwd and Σwgd. Otherwise it is all error |

If those don't fit, a draw of 2,048 estimates the fourth moment and q along the step, with five standard errors and five unseen terms.
The figure then takes the true way to have the step's direction, and the bound's length. That, and a margin of 1.5 on Σwg̃⁴, are not proved.
A model with samples whose outcome is certain starts at the second tier.

From one carrier in 512 on, the baseline is about the plain regression, and the uncalled enter the sums with what it predicts. Without that, a variant that ancestry explains by 5% has too long an a′.

## A second step, for absent batches

Where every other batch lists only its own sites, a rare variant lacks up to 45% of the samples, and |δ| is 4 and not 0.56. No bound passed: 17 rows in 48,000.
So a draw of 256 to 4,096 gives what the step left of the gradient, and a second step with the same matrix takes it away. U and V are then sums over the carriers at that fit.
They depend on the fit only along Σwgx, so the figure is the draw's in that one direction, and the matrix's error over the way left. That way is taken to be 1.5/(1 − λ) times the second step.
It now has [a kernel of its own](disease-rows.md), and [goes on to larger draws, with a tighter λ](disease-lanes.md). The second tier does the same with five or more factorisations, since it can't count on λ.

## What each change gained

| Change | Before | After |
|---|---|---|
| The first step, rare calls in one file, with the old tails; 96 diseases | 46 | 31 |
| The same, rows that the bounds left to the second tier: rare; 0.1 to 1%; common | All | 1.5%; 13%; 24% |
| q from the draw's uncalled members | 1.5%; 13%; 24% | 0.5%; 3.5%; 10% |
| The second step, and no draw that can't help; rare calls with absent batches, 32 diseases. It also opened the [quick tails](carrier-tails.md) to these rows | 98, and 72 before any of this | 57 |
| r, w and the leverages are converted once for a tile, and lie together. The loop over common carriers, as a multiple of the products' loop | 1.0 | 0.8 |
| Bits are listed by vectors; the baseline is predicted by gathers. Those parts of a common row of 32 diseases | 11; 22 | 6; 9 |

## What failed

| Tried | Result |
|---|---|
| The tile in aligned memory outside the heap | 6.8 ns a carrier for 9.5 in a loop by itself, and 1.4 times the products' loop in place, for 0.8. Probably the JVM has met segments of both kinds there. **The same guess [failed before](hard-rows.md#what-failed)** |
| Tiles of 500 to 2,100 slots, stretches of 2,000 to 17,000; huge pages | Within the noise. Fewer fetches of the sums cost as much in fetches of the terms |
| A further draw of 8,192 for common variants | 7% of rows fell for 10.6%, and the time was within the noise. Taken out |
| λ from the uncalled members of a draw, by arithmetic | An honest bound needs 32,000 members, and costs as much as a second pass over the uncalled |
| λ from one unweighted matrix for each variant, by arithmetic | 0.14 for 0.32, and no gain for a disease of one sex |

**My wrong guess** was that the real night's rare variants are listed by all batches. The first version made the slice slower, since it tried a draw on rows that no draw could save.

## Checks

`NearlyWholeDesign` draws studies whose figures lie near their limits: calls missing by status, by age and status, or in a small cluster; frequencies that no line describes; absent batches.
147 such designs of 20,000 samples, and 177 of `RandomDesign`, held 8,158 rows of this tier to the full fits. None failed, and the worst used 0.40 of the accuracy.
At 500,000 samples, 18,648 rows of 21 diseases were held to the earlier code's, with absent batches and dosages. The worst difference was 0.19 of the accuracy. That is far short of the second tier's million rows.

**The cancelling errors of U and V** were suspected of taking too much credit. They don't. With s = δV/V, Z's error is (δU − δV·U/2V)/√V plus terms of the second order. `SecondStep.cancelled` takes off only the difference between two bounds on that first term, and `Score.excess` keeps the second-order ones whole. In 75 new designs of `FirstStepTest`, the worst of 2,365 rows of this tier used 0.32 of the accuracy.
