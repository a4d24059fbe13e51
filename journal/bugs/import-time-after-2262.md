# `import` never stored a file dated after 2262

**Found by** an independent model tester (`inputs`: `import-time-after-2262.sh`).

**How it showed.** It "changed during the import" every night.

**Cause.** Its time saturated as nanoseconds, and then differed from itself.

**Fix.** Tasks carry the full time. The stored stamp wraps around, so later changes still show.

**Test.** `ImporterTest.aFileDatedAfter2262IsStoredAndItsChangesAreSeen`.

**Cost.** None.
