# A repeated call passed over its earlier failure

**Found by** an independent model tester (`clients1`: `close-retried`, and a lead).

**How it showed.** After a failed `close()`, a second returned normally with no file saved. A repeated `transferTo` would write bytes twice, or fail for ever.

**Cause.** A failed close ended in the state of an abort. A transfer moved the position only at its end, and kept failed pages.

**Fix.** Every later close fails. A transfer advances with each write, and a failure drops the read-ahead.

**Test.** `RetryTest`.

**Cost.** None.
