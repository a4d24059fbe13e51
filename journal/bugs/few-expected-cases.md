# P was too large where few cases were expected among the carriers

**Seen.** One case among 15 carriers, where 0.025 were expected, got 0.042 for an exact 0.025.

**Cause.** The saddlepoint starts half a step nearer 0, and so adds up a smooth tail where the true one has steps. That is right only while the tail falls little from step to step.
At a tilt t it is too large by sinh(t/2) / (t/2). Where some carriers have two copies and others one, the steps are also too uneven for any smooth tail.

**Fix.** The tail is divided by that factor. Up to 256 carriers are enumerated if their Σw is at most 1 and the covariates leave 95% of Σwg², since an enumeration ignores the covariates.
Both methods agree at that Σw, so a row near it may take either.

The ratios to the exact chance, for 7,500 tails of 11 to 600 carriers with uneven risks:

| Expected copies among cases | One copy each: before; with the factor | Up to three have two: before; with the factor |
|---|---|---|
| Under 0.003 | 3.4 to 17; 1.06 to 1.45 | 0.94 to 57; 0.54 to 30 |
| To 0.03 | 1.6 to 6.7; 1.05 to 1.36 | 0.77 to 8.1; 0.54 to 6.7 |
| To 0.3 | 0.97 to 3.1; 0.93 to 1.19 | 0.84 to 3.1; 0.66 to 2.8 |
| To 2 | 1.04 to 1.94; 1.01 to 1.09 | 0.95 to 1.48; 0.91 to 1.13 |

So the factor alone would not have done. Putting it inside Barndorff-Nielsen's deviate was, by arithmetic, twice too bold at an expectation of 1e-6.

**The fix had a bug of its own.** With 150 carriers who are all cases, the enumeration underflowed, and P stopped at 2e-308. Outcomes that rare now take the saddlepoint.

**Gene tests follow it,** since SKAT widens each variance by that variant's P. An outside check whose oracle has the old saddlepoint then differed in 2 of 2,543 rows of a rare disease, by up to 0.33 in log₁₀ P. With an enumeration for the same carriers it agreed in all.

**Tests.** `CaseControlRowsTest.fewCasesAmongCarriersGetAboutTheirChance` and `aPenetrantAlleleHasAPBeyondTheLeastDouble`.
