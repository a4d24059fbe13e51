# A Hadoop `create` failed if its new folder was removed at once

**Found by** the fault runner. I had first taught the runner to accept that error, and an independent reader (a model) called that a loosening.

**Cause.** Since the fix for overlapping appends, `create` makes the folder and then looks it up. A removal in between gave `FileNotFoundException`, which the release never gave.

**Fix.** It makes the folder again.

**Test.** The runner's `--all-clients` counts that error as a violation again, which `CheckerTest.hadoopMissesAFolderOnlyAtACloseAfterItsRemoval` checks. `SameFolderTest` puts removals between the making and the look-up, and fails if the folder is made only once.

**Cost.** None without such a removal.
