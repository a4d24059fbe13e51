# A recessive test refused ALTs that bcftools had split

Found by an independent tester (a model): `recessive-refuses-split-alts`.

**How it showed.** After `bcftools norm -m-`, the scan said that DS and GP disagree.

**Cause.** The three GP values that are left add up to less than 1, and were divided by their sum.

**Fix.** Beside a DS, the last value is the chance of two copies, and DS gives that of one. That reading is taken only if the lacking share can explain the difference.

**Tests.** `CodingsTest.anAltThatWasSplitFromAnotherKeepsItsChances`.
