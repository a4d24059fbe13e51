# A purged file's notices and keys stayed in `kept/`

Found by an independent model tester (`nights`).

**How it showed.** Header lines that purged files had posted were still in the logs, and some of their keys in every `state` file.

**Cause.** Notices on their way to the gatherer belong to no cell, so no purge removed them, and each later night posted them into its own logs. The partitions' boundaries were whole sampled keys.

**Fix.** Those notices have their own batches and a log in the job's scratch folder, and go with the job. The kept copy is in the cell's notes. A boundary is the shortest start of a key that sets it apart from the sampled key before it.

**Left.** A boundary still holds what those two keys begin with. Retiring a shuffle when such a file goes would decode a whole cohort again for one withdrawal, and moving a boundary needs every worker to agree. The scan's keys are only positions.
A second look found no simple way either. To retire only the shuffles that are affected, a layout would have to name the files behind each boundary, which is a new format, and a shuffle with thousands of partitions would go with most withdrawals.

**Tests.** `KeptMapTaskTest.aNoticeIsKeptOnlyWithItsCellWhereAPurgeFindsIt` and `WeightedKeysTest`, which marks what is left.

**Cost.** Range parts are cut at slightly other keys than before. After its source's restart, a map runs again if the gatherer's home lacks its notices.
