# A job reported more reused bytes than its input has

Found by the developers, in scans with `--model`.

**Cause.** The report added up the stages, which reuse the same input.

**Fix.** It gives the most that one stage reused.

**Test.** `JobTotalsTest`, which was seen failing.
