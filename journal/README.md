# Journal

One file for each design decision: the problem, the options tried, their numbers, and what failed.
Programs in `bench/` that older entries name, other than `bench/run`, are in release `0058348`.

[bugs/](bugs/README.md) has one file for each bug.

- [Backup and restore](backup-and-restore.md)
- [Gaps in the tests of `3ae707c4`](gaps-in-tests.md)
- [bzip2, xz and zstd](other-compression.md)
- [The baseline](baseline.md)
- [Tests that were changed](changed-tests.md)
- [How a task reads its input](client-reads.md)
- [How the client writes](client-writes.md)
- [Credentials, and keeping jobs from them](credentials.md)
- [Where an unthrottled scan's time goes](critical-path.md)
- [Design review of the job side](design-review-jobs.md)
- [Design review: the storage side](design-review-storage.md)
- [One queue for each disk](disk-queue.md)
- [Several disks in one worker](disks.md)
- [Tries at overload, and at two unexplained events](overload-and-unexplained.md)
- [Repeating purges after a restore](repeating-purges.md)
- [What became of the review of release `0058348`](review-follow-up.md)
- [The fault runner](fault-runner.md)
- [Following the manual on separate machines](following-the-manual.md)
- [Blocks as self-checking frames, lent to one writer at a time](frames-and-live-ranges.md)
- [Reaching 600 workers](full-shape.md)
- [Ids that outlive a loss of metadata](ids.md)
- [Import](import.md)
- [One I/O scheduler, in shared memory](io-scheduler.md)
- [The code's assumptions, checked against their sources](library-assumptions.md)
- [Loading, small files and the sort](load-and-sort.md)
- [The sort on full links](sort-on-full-links.md)
- [One memory setting, and one launcher](memory.md)
- [The namespace: pins, reaping and walks](namespace-and-pins.md)
- [Closing in on the disks' floor](night.md)
- [Owners, totals and the trash](owners-and-trash.md)
- [The archive](packaging.md)
- [Nights on real machines, and the step to 400 TB](real-machines.md)
- [Placement and repair](placement-and-repair.md)
- [Planning many files in little memory](planning.md)
- [Power cuts on separate machines](power-cuts-on-machines.md)
- [Receipts for commits, and bad sectors](receipts.md)
- [The rack cache](rack-cache.md)
- [What we use of Ratis, and what we replaced](ratis-integration.md)
- [Rebalancing, draining and rolling restarts](rebalancing.md)
- [One loop for repair, catch-up and the return of space](reconciling.md)
- [Slow is not dead](slow-is-not-dead.md)
- [Supervising runners](runner-supervision.md)
- [The scan's map kernel](scan-kernel.md)
- [What the scan's maps emit, and how records are joined](scan-records.md)
- [What the scan shuffled before its maps were kept](scan-shuffle.md)
- [The scan's first statistics, and checking them](scan-statistics.md)
- [Valid case/control results at the price of a few linear ones](case-control.md)
- [Many phenotypes: the reducer's kernel](many-phenotypes.md)
- [Making all disks end together](scheduler-balance.md)
- [What a scheduler may forget](scheduler-recovery.md)
- [Reusing decoded input](second-night.md)
- [Separate machines and power cuts](separate-machines.md)
- [The shuffle: pull, then push on top](shuffle.md)
- [The seeded simulation](simulation.md)
- [Starting JVMs faster](start-up.md)
- [Running users' shell commands](streaming-processes.md)
- [Reading the table](table-reading.md)
- [One sort for both sides of the shuffle](task-sort.md)
- [Splitting compressed text](text-splits.md)
- [Transport: JDK sockets, one connection for each conversation](transport.md)
- [Metadata nodes that return with an empty or old folder](untrusted-folders.md)
- [Decoding VCF: dosages, long lines and bgzip](vcf-decoding.md)
- [Watching a cluster](watching.md)
- [The write pipeline: who gets the blame, and who gets the next block](write-pipeline.md)
- [The shuffle: homes pull, sort once and merge once](shuffle-at-homes.md)
- [Later nights: keep the runs, and let maps adopt them](kept-runs.md)
- [The second copy: a log at the source, or a copy at the home's mate](second-copy.md)
- [Reduces that start only when their partitions are whole](ready-reduces.md)
- [Which kept shuffle a job takes](kept-choice.md)
- [Jobs on a cluster that stays cut](lasting-cuts.md)
- [Jobs and full disks](full-disks.md)
- [How many reduces](default-reduces.md)
- [The sample weighs output, not input](weighted-sample.md)
- [Parts that are cut after the maps, and a cheaper way from runs to reducers](parts-after-maps.md)
- [An S3 endpoint, and exported tables](s3.md)
- [When the summary calls a phenotype skewed](skewed-phenotypes.md)
- [Checking a streamed command's pipelines](stream-stages.md)
- [Refusing cohorts whose files don't fit together](unsound-cohorts.md)
- [Case/control rows in tiers](case-control-tiers.md)
- [The cost of exactness](cost-of-exactness.md)
- [The Hadoop connector](hadoop-connector.md)
- [Ploidy in the pieces](haploid-calls.md)
- [Kept output across an upgrade](kept-across-upgrades.md)
- [Key ranges](key-ranges.md)
- [The metadata leader at 2,000 workers](leader-at-2000-workers.md)
- [Linear rows, and what surrounds the kernel](linear-rows.md)
- [Reading BCF, BGEN, `.bed` and `.pgen`](other-formats.md)
- [Results as Parquet](parquet.md)
- [Reduces in pieces](pieces.md)
- [The keys of a block's ranges](range-keys.md)
- [Repair without room for a whole group](repair-without-room.md)
- [Logs in segments, and one pass for late homes](segments.md)
- [Small closes](small-closes.md)
- [Versions that work side by side](versions-side-by-side.md)
- [Quicker case/control rows, and the slow ones](case-control-speed.md)
- [A catalogue of kept output](catalogue.md)
- [Why a cold runner's first reduce costs so much](cold-runners.md)
- [A checksum for each file](file-checksums.md)
- [The whole-genome regression](fit.md)
- [Gene tests](gene-tests.md)
- [The phenome night](phenome-night.md)
- [Predictions on a night of 1,000 phenotypes](predictions.md)
- [Priorities and fair shares](priorities.md)
- [Rights, tickets, the audit trail and quotas](rights.md)
- [Writing through S3](s3-writes.md)
- [The segments on 600 workers](six-hundred-workers.md)
- [A plan for a ledger of space](space-ledger.md)
- [Jobs in stages](stages.md)
- [A cold start with a metadata node dead](cold-start.md)
- [Follow-ups, the fixed cost and the tail](follow-ups.md)
- [Rows from end to end, and the hard ones](hard-rows.md)
- [One state machine for lost metadata](lost-metadata.md)
- [One view of health](one-view-of-health.md)
- [Fewer maps, and an outline in place of the list](outlines.md)
- [Small reads, and reads beside other work](small-reads.md)
- [Snapshots](snapshots.md)
- [Busy is not hung](busy-is-not-hung.md)
- [Figures of earlier versions](earlier-figures.md)
- [Even homes, and what else ended the nights on 600 workers late](even-homes.md)
- [How the performance page's figures were taken](final-figures.md)
- [The testers' scripts, run again](finds-checked.md)
- [From three workers to twelve: the fit and the gene tests](fit-and-genes-scaling.md)
- [Follow-ups with predictions](follow-ups-with-predictions.md)
- [Speeds that were to be held](held-speeds.md)
- [The independent check](independent-check.md)
- [Merged files, and a loop that was slow only in runners](merged-files.md)
- [Which test shows each promise](promises-and-tests.md)
- [The parts of the scheduler's core](scheduler-packages.md)
- [One pool for the shuffle's memory](shuffle-pool.md)
- [Upgrades, restores and recoveries, checked from outside](upgrades-checked.md)
- [Which case/control rows are fitted in full](hits-in-full.md)
- [Hosts and guests](hosts-and-guests.md)
- [Requests that land late](late-requests.md)
- [Telling whether a model still fits the table](model-fits-table.md)
- [Four metadata nodes no longer start by themselves](no-start-of-four.md)
- [One identity for a variant](one-identity-for-a-variant.md)
- [No entry may stop the log](rehearsals.md)
- [Waiting for space has an amount and an end](waiting-for-space.md)
- [What a purge or a revocation still misses](what-a-purge-misses.md)
- [Leads in storage and consensus that changed no code](core-leads.md)
- [What a job will need is unknown](needs-unknown.md)
- [Promises that the shorter manual dropped](promises-restored.md)
- [Confining jobs further](confining-further.md)
- [What the fixes after `3ae707c4` cost](cost-of-fixes.md)
- [One rule for provisional indels](one-rule-for-provisional-indels.md)
