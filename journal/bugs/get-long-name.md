# `get` failed midway, or said that nothing had changed

**Found by** an independent model tester (`clients`: `get-long-name`), and the project's own review.

**How it showed.** A name of over 255 bytes failed after other files were copied. A lost block gave exit 5 although files had been saved.

**Cause.** The first pass checked no lengths, and errors kept their codes.

**Fix.** The first pass checks Linux's limits. After a file was saved, the error counts the files and the exit code is never 5.

**Test.** `TreeTest.getRefusesANameThatIsTooLongBeforeItCopies` and `aGetThatSavedSomeFilesDoesNotPromiseThatNothingChanged`.

**Cost.** None.
