# Random gaps lost true genes

**Found by** an independent tester (a model): `random-gaps-lose-true-genes`.

**How it showed.** With 30 cases in 100 sites, 2% of calls missing at random left true burdens 0.78 of their χ².

**Cause.** The small sites asked for a set's own fit, which then treated harmless gaps as kits. It cut each site into levels of two or three by chance patterns. It also fitted a covariate to the phenotype from 60 columns of gaps, which can pick out 30 cases. The two were mended together, so the share of each is not known.

**Fix.** [A level must be worth what it costs](../gaps-given-covariates.md), and gaps predict the phenotype only beyond chance. The script now keeps 0.99, and all 26 hits.

**Test.** `GeneInvarianceTest.randomGapsLeaveNineTenthsOfARareDiseasesBurdens`. **Cost.** See the design.
