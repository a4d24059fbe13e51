# A scan of thousands of phenotypes failed after its maps

Found by independent model testers (`guards`, `limits`). 5,000 phenotypes in 2,000 reduces failed with "Leave shorter notes".

**Cause.** The finisher's launch carried all notes, so they were capped at 48 MiB, and a scan's note has 13 counts for each phenotype.

**Fix.** The notes were in the log already. The finisher starts once all parts are logged, and reads them from there a page at a time
(`LoggedNotes`), so neither the leader nor the runner holds them all. The cap is gone. Smaller notes would only have moved the failure.

**Test.** `TotalsTest.notesMayAddUpToMoreThanAMessage`.

**Cost.** The finisher waits for one more log entry.
