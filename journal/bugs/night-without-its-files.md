# A night succeeded on part of the cohort, and nobody was told

**Found by** an independent tester (a model), with a store that listed well and answered every read with 503.

**How it showed.** The import left out each new file and succeeded. The scan had 50 of 150 samples, and no alert could fire.

**Cause.** Every failure of a read counted as a fault of that one file. And files that were left out showed only in the command's output.

**Fix.** Only an answer about the object itself leaves it out: changed, gone, archived or closed. Any other fails the attempt. Removals are a second stage, so they follow all copying. What an import does leave out is a metric with an alert.

Three smaller faults went with it. The script never imported again after a failed scan. Started in the afternoon, it took the coming night's date, and that night then did nothing. And "Replaced" counted files when they were dealt out, not when they were stored.

**Tests.** `BucketImportTest.aStoreThatGivesNoObjectFailsTheImportAndNothingIsRemoved` and `updateAndDeleteTouchOnlyWhatThisSourceStored`, and `NightScriptTest`.

**Cost.** An object that the store always answers with 500 now fails the import, until it is excluded.
