# Case/control rows missed their accuracy

**Found by** an independent model tester (`answers`, `calibration`, `inputs`), and the project's own review.

**How it showed.** With dosages, P was up to 10⁷ times too large and BETA halved. Beside a batch rich in cases, P was 24 times too small. Z missed for stratified
variants, and BETA and SE beside strong, heavy-tailed or nearly separating covariates. No row had a note.

**Cause.** Nearly every row took one Newton step from a shared fit, pooled its samples into three terms, or held the covariates as an offset. The limits
on those shortcuts were estimates that had been tightened until known seeds passed.

**Fix.** The shortcuts are deleted. Each row fits the null model on its own samples, has a saddlepoint term for every sample, and gets Firth's fit with
every covariate free (`FullTest`). Where the weights leave the normal equations too few digits, the fit starts again from the table's values.

**Wrong turns.**
- Bounds from the logistic function's self-concordance were worked out on paper, to keep a shortcut for |Z| < 2. With 2,000 cases they admit only the commonest
  variants, mostly because BETA must be within one SE of Firth's. None was built.
- The first full fit missed in 1 of 2,290 random designs: Firth's steps settled at a saddle. Asking that no sample's log odds still move did not cure it.
  The departure grew from rounding alone, as from an exact symmetry, so the start is now nudged.
- Other apparent misses were true second peaks, as a profile of the likelihood showed. The test's fit now climbs from four starts.

**Left.** Of 7,350 further designs, 9 had rows that differ from the test's fits, all with under 400 samples. In five, a search from random starts found the scan's BETA to be another peak.
Two more agree since the nudge. In two, P differs where the covariates predict some samples for certain and a dosage has about one minor allele ([since fixed](certain-samples-in-tails.md)).
The saddlepoint then depends on how near 0 each fit left those samples' μ. The scan's P is above that of the limit μ = 0, and below the test's. It is marked as a known bug.

**Tests.** `RandomDesignsTest`, of whose 40 designs the old code fails 34, and new cases in `CaseControlRowsTest`. Some of those failures come from the half step in P alone.

**Cost.** With 200,000 samples and 10 covariates a row takes 75 to 100 ms of CPU on a busy machine, where it took about 0.1. A row that `--max-p` leaves out skips Firth's fit.
