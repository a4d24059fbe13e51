# A lone phenotype's plots lacked its name

Found by an independent model tester (`clients6`).

**How it showed.** `--all-phenotypes --plot` with one testable column drew `phenotype.*.png`.

**Cause.** The command took names from its options or the output's folders, and a lone phenotype has no folder.

**Fix.** It reads the name from the saved summary.

**Test.** `FileCommandsTest.aPlottedScanLeavesItsOutputAsTheJobWroteIt`. **Cost.** None.
