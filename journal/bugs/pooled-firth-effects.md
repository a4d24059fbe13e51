# Case/control BETA and SE gave false hits when pooled

**Found by** a meta-analysis of eight simulated cohorts with only null variants.

**How it showed.** Pooling BETA and SE by inverse variance gave 4 genome-wide hits among 300 null variants. P was also too small just under |Z| = 2, where the normal P is already below 0.05.

**Cause.** Every row had Firth's BETA and SE. With no case among a few carriers, the half case that Firth adds makes a large positive effect. Every cohort errs the same way, so pooling adds the errors up.

**Fix.** P is corrected from a printed |Z| of 1.95. Below that, BETA and SE are the score test's. Beyond it, Firth's SE is raised until the pair claims no more than P, and adds no more than U to a pool (`Reporting`).

**Test.** `CaseControlRowsTest.carriersWithoutACaseNeverClaimAHarmfulEffect`. `CaseControlJudge` and `roost verify` hold every row to the rule.
