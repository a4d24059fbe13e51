# Commands lost their result on a full disk

**Found by** an independent model tester (`clients`: `results-to-full-disk`).

**How it showed.** `job status --json`, `token` and others exited 0.

**Cause.** `System.out` swallows errors.

**Fix.** `WatchedOutput` remembers them, and the command exits 1 unless the reader of its pipe has left.

**Test.** `FileCommandsTest.aResultThatCannotBeWrittenFailsTheCommand`.

**Cost.** None.
