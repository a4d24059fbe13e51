# A kept job used what its gatherer had read from a file that was since replaced

**Found by** an independent model tester, on a local cluster. An analyst's gatherer copied a file that it read with `context.open`.
After that file was replaced, the job succeeded with the old content, and `--no-reuse` gave the new.

**Cause.** A job on unchanged input takes the last job's summary, with its gatherer's result. Only the input is watched for changes.

**Fix.** A gatherer says whether it has opened a file. If so, its job logs a generation without a summary.

**Test.** `SuccessionTest.aJobLogsASummaryUnlessItsGathererHasOpenedFiles`. **Cost.** Such a job always runs its maps, on their inventories. The scan's gatherer opens nothing by name.
