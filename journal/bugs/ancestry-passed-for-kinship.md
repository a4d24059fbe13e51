# Ancestry passed for kinship

**Found by** an independent tester (a model), on real processes.

**How it showed.** Strangers of two ancestries were fitted without ancestry as a covariate. BETA was 10% to 18% too large, and the summary blamed relatives. It is now 0.8% above the plain scan's.

**Cause.** The fit took it that only kinship lets one contig predict another.

**Fix.** Its probes [lose their ancestry](../ancestry-is-no-kinship.md) first. That entry has the cost.

**Test.** `AncestryAndKinshipTest`, seen failing in all three cases.
