# `--whole-file` showed a file another's index

**Found by** an independent model tester (`clients1`: `whole-file-stale-index`).

**How it showed.** Files of one name in different batches gave no records, with exit 0.

**Cause.** All of a task's copies shared a folder.

**Fix.** Each copy has a folder of its own, which is removed with it.

**Test.** `StreamJobTest.aWholeFileFindsNothingThatWasMadeBesideAnother`.

**Cost.** None.
