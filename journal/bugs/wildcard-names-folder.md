# A wildcard that matched only folders excluded nothing

Found by an independent model tester (`inputs2`).

**How it showed.** `--exclude '*_withdrawn'` let the withdrawn batch in, with no warning.

**Cause.** The check for folders was skipped if the last name had a wildcard.

**Fix.** A pattern that matches a folder and no file is refused, with the pattern to give.

**Test.** `ScanExclusionTest`. **Cost.** A pattern that matches nothing lists the input twice.
