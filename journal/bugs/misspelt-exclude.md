# A misspelt `scan --exclude` let a withdrawn batch in

Found by the project's own review.

**How it showed.** The pattern matched nothing, and the scan succeeded.

**Cause.** Only a folder's bare name was refused.

**Fix.** `ScanInputs` refuses a pattern whose folders match none, and a plain path that names no file. `*.bcf` may still match nothing, and so may `bacth7*`, which looks the same.

**Test.** `DailyUseTest.aScanRefusesAPatternWhoseFoldersAreInNoInput`. **Cost.** A pattern with a wildcard in its folders lists the input until it finds one.
