# A misspelt `scan --exclude` let a withdrawn batch in

Found by the project's own review.

**How it showed.** The pattern matched nothing, and the scan succeeded.

**Cause.** Only a folder's bare name was refused.

**Fix.** `ScanInputs` refuses every pattern that matches no file. A first fix let `*.bcf` match nothing, and with it `bacth7*` and `**/batch7`, which an independent model tester (`clients3`) showed. No rule tells those apart.

**Test.** `DailyUseTest.aScanRefusesAPatternWhoseFoldersAreInNoInput` and `aScanRefusesAMisspeltPatternWithoutAFolder`. **Cost.** A pattern with a wildcard lists the input until it finds a file. A nightly command must drop a pattern once its files are removed, as the message says.
