# Journal

One file for each design decision: the problem, the options tried, their numbers, and what failed. [bugs/](bugs/README.md) has one file for each bug.

An entry describes the code of its time, and the last column says whether its decision still stands. *A record* reports a run or a review. [The manual](../README.md#documentation) describes today's product.
Programs in `bench/` that older entries name, other than `bench/run`, are in release `0058348`.

## Reading genotypes

| Entry | What it decided or found | Now |
|---|---|---|
| [The map kernel](scan-kernel.md) | Decode calls into bit sets with vector code | Stands, but maps [no longer sum](scan-records.md) |
| [Decoding VCF](vcf-decoding.md) | Fast paths for dosages, long lines and bgzip | Stands |
| [Splitting compressed text](text-splits.md) | How a split finds and inflates BGZF blocks | Stands |
| [bzip2, xz and zstd](other-compression.md) | Libraries decode them, unsplit; other packings are refused | Stands |
| [BCF, BGEN, `.bed` and `.pgen`](other-formats.md) | Each gives VCF's rows, and splits without an index | Stands |
| [What the scan shuffled](scan-shuffle.md) | Maps emit sums over the table's rows | Replaced by [scan-records](scan-records.md) |
| [What maps emit](scan-records.md) | Genotypes keyed by position, independent of the table | Stands, with a later [rule for indels](one-rule-for-provisional-indels.md) |
| [Kept dosages](kept-dosages.md) | An entropy coder keeps them smaller than their BGEN | Stands |
| [Ploidy in the pieces](haploid-calls.md) | A piece lists its haploid calls, for MAC | Stands for calls written as haploid |
| [Sex and ploidy](sex-and-ploidy.md) | One account serves every reader and filter | Stands |
| [Stale dosages](dosages-and-calls.md) | Refuse dosages that are sure of other calls; read vague ones | Stands |
| [A variant's names](one-identity-for-a-variant.md) | One rule matches the names in sets and lists | Stands |
| [Provisional indels](one-rule-for-provisional-indels.md) | Frequency and ID say which way round one goes | Stands where no reference genome is given |
| [Rare indels in small PLINK batches](small-plink-batches.md) | Why their rows differ from those of the same cohort as VCF | A record |
| [Aligning indels](aligning-indels.md) | Left-align against `--fasta`, and refuse a likely pair without it | Stands |
| [Files that don't fit together](unsound-cohorts.md) | Refuse other builds, other strands and one-person files | Stands |
| [Who is who](who-is-who.md) | People without a table, lines that resemble a sample, and ploidy in a `.pgen` | Stands |
| [The admitted faults of input](admitted-input-faults.md) | Three were fixed, and why the others stay | Stands |

## Tables and statistics

| Entry | What it decided or found | Now |
|---|---|---|
| [Reading the table](table-reading.md) | FastCSV, on blocks in parallel | Stands |
| [Untestable phenotypes](untestable-phenotypes.md) | Leave them out, with a warning | Stands |
| [The first statistics](scan-statistics.md) | One elimination for every test, and an SE that is safe to pool | Stands, but for its [case/control fits](case-control-tiers.md) |
| [Many phenotypes](many-phenotypes.md) | Phenotypes share a pass over each variant | Kernel replaced by [linear-rows](linear-rows.md) and [case-control-tiers](case-control-tiers.md) |
| [Linear rows](linear-rows.md) | Sums in floats, with a bound on their error | Stands |
| [Skewed phenotypes](skewed-phenotypes.md) | P is the score's tail, with residuals drawn anew within strata | Its strata are replaced by [pools](pools-by-genotype.md) |
| [Case/control shortcuts](case-control.md) | Three ways to a row, with tuned limits | Replaced by [case-control-tiers](case-control-tiers.md) |
| [Case/control rows in tiers](case-control-tiers.md) | Correct one fit from random draws, each with an error figure | Stands, for the rows that [one step](first-step.md) doesn't settle |
| [Quicker case/control rows](case-control-speed.md) | Cheaper draws, and quick rows for Y and many levels | Stands, as the second tier |
| [Case/control rows in one step](first-step.md) | One Newton step with bounds from leverages, and a second for absent batches | Stands; the second step has [its own kernel](disease-rows.md) |
| [Matrix products](matrix-products.md) | Two products a sample for dosages, with a draw by leverage as the guard; doubles for linear rows | Stands |
| [Linear rows and memory](linear-rows-and-memory.md) | Minorities by slot, totals by routes, and what keeps a row from its floor | Stands |
| [The hard rows](hard-rows.md) | Quick fits for calls missing by status, levels and dosages | Stands |
| [How far U steps with dosages](dosage-steps.md) | The half step fades as dosages blur it | Stands |
| [Merged files](merged-files.md) | A variant covers only the spans between its long gaps | Stands |
| [Hits in full](hits-in-full.md) | A P of 1e-5 or less comes from the full fit | Stands, but that fit [is now in floats](exact-hits.md) |
| [An exact hit in floats](exact-hits.md) | An exact gradient in each pass, and a matrix only when it is stale | Stands |
| [Tails from the carriers' odds](carrier-tails.md) | One shortcut for variants and genes, with no draw | Stands |
| [The diseases' rows of the real night](disease-rows.md) | One pass for the second step, tails that sum their covariates, and indicators as levels | Stands |
| [Sixteen diseases at once](disease-lanes.md) | Lanes for the first tier, a bound on the uncalled from their plain squares, and second steps that go on | Stands |
| [The diseases' dear rows](dear-rows.md) | Flat fits stay in floats, and tails share their exact products | Stands |
| [Linear rows on real people](linear-rows-on-real-people.md) | Runs of floats whose length the variant decides, and one search of its carriers for all phenotypes | Stands |
| [Around the kernels](around-the-kernels.md) | Longer passes, even shares, and Parquet's pages filled directly | Stands |
| [Cold runners](cold-runners.md) | Their cost is vector code that runs before it is compiled | Stands |
| [Results as Parquet](parquet.md) | One table, by variant and then phenotype | Stands |
| [Small levels](small-levels.md) | A conditional fit for the rows whose carriers lie in them | Stands |
| [Pools that the genotype chooses](pools-by-genotype.md) | A linear row draws from strata of like variance, and from where its carriers gather | Stands |

## Relatives and genes

| Entry | What it decided or found | Now |
|---|---|---|
| [The whole-genome regression](fit.md) | REGENIE's five-fold fit, in floats and in stages | Stands |
| [Predictions for 1,000 phenotypes](predictions.md) | Convert each file once, and fetch only a worker's contigs | Stands for text. Models [have their own form](fixed-costs.md) |
| [Fixed costs with a model](fixed-costs.md) | Predictions in 16 bits, and one parse of the table | Stands, but for [the heap](resident-models.md) |
| [A worker's models](resident-models.md) | Two contigs in memory, a third in place of an idle one, and a parallel collector | Stands |
| [The new samples' calls](new-samples-alone.md) | Read only their files' runs | Stands |
| [Whether a model fits the table](model-fits-table.md) | Noisy sums of each column show a change | Stands |
| [BETA in families](shrunk-effects.md) | The fit measures the shrinkage, and the scan undoes it | Stands |
| [Recessive and dominant tests](recessive-and-dominant.md) | Recode pieces to homozygotes after the join, and test them as Y is | Stands |
| [Gene tests](gene-tests.md) | Each gene and phenotype costs one pass over the carriers | Stands |
| [Genes and batches](genes-and-batches.md) | An intercept for each batch and kit | Stands for batches. [Gaps make levels](gaps-make-levels.md) replaces the rest |
| [From three workers to twelve](fit-and-genes-scaling.md) | Which phases of the fit and gene tests don't scale | A record |
| [Gaps make levels](gaps-make-levels.md) | A row whose gaps move its P gets a fit of its own | Stands |
| [Gaps, given the covariates](gaps-given-covariates.md) | A gap counts as what the covariates predict, and makes a level only if that is worth its cost | Stands |
| [SKAT's tail](skat-tails.md) | Drawn by splitting, with one term for each group of carriers | Stands |
| [Added covariates](added-covariates.md) | A row moves towards the scan without a model, by as much as they can have passed to it | Stands |
| [Ancestry is no kinship](ancestry-is-no-kinship.md) | The probes lose the axes of populations | Stands |

## Reuse and follow-ups

| Entry | What it decided or found | Now |
|---|---|---|
| [Reusing decoded input](second-night.md) | Keep decoded genotypes beside each block | Replaced by [kept-runs](kept-runs.md) |
| [Kept runs](kept-runs.md) | Keep the shuffle's runs, and let maps adopt them | Stands |
| [Which kept shuffle](kept-choice.md) | A job takes the one that shares most bytes with it | Stands |
| [A catalogue of kept output](catalogue.md) | A later night plans only what has changed | Stands |
| [Outlines](outlines.md) | Fewer maps, and an outline in place of their list | Stands |
| [Kept output and upgrades](kept-across-upgrades.md) | Tie it to a hash of the decoding code alone | Stands |
| [Key ranges](key-ranges.md) | `--region` reads only its keys | Stands |
| [Follow-ups](follow-ups.md) | Where they run, and their fixed cost | Stands |
| [Follow-ups with predictions](follow-ups-with-predictions.md) | Later stages start from the catalogue too | Stands |
| [Excerpts](excerpts.md) | A follow-up without its home has the sources pick its keys out of their logs | Stands |
| [Crowded partitions](crowded-partitions.md) | Start afresh when that is quicker, and split nothing | Stands |

## The shuffle

| Entry | What it decided or found | Now |
|---|---|---|
| [The first shuffle](shuffle.md) | Reducers pull, and maps push ahead | Replaced by [shuffle-at-homes](shuffle-at-homes.md) |
| [The first sort](task-sort.md) | One sort for maps and reducers | Replaced by [shuffle-at-homes](shuffle-at-homes.md) |
| [The shuffle at homes](shuffle-at-homes.md) | Homes pull, sort once and merge once | Stands |
| [The second copy](second-copy.md) | A log at the source, not a copy at a mate | Stands |
| [Logs in segments](segments.md) | Late homes catch up in one pass of large reads | Stands |
| [One pool of memory](shuffle-pool.md) | Lease all buffers from one pool | Undone |
| [Even homes](even-homes.md) | Smooth the sample's weights, so that homes get equal shares | Stands |
| [The sort on full links](sort-on-full-links.md) | Keep every link busy, in the shuffle and the output | Stands |

## Planning and running jobs

| Entry | What it decided or found | Now |
|---|---|---|
| [Planning many files](planning.md) | Two passes over buckets that spill | Stands; later nights use the [catalogue](catalogue.md) |
| [The weighted sample](weighted-sample.md) | Weigh keys by map output, not input | Stands |
| [How many reduces](default-reduces.md) | One for two groups, more for a costly reducer | Stands, but [pieces](pieces.md) replaced the rule for cost |
| [Parts after the maps](parts-after-maps.md) | Cut parts from the keys that cells keep | Stands |
| [Reduces in pieces](pieces.md) | Several tasks write one part | Stands |
| [Dividing dear pieces](dividing-pieces.md) | Cut by timing, and mend the fragments into the same bytes | Stands |
| [Several pieces in one pass](shared-passes.md) | A machine tests all waiting blocks together, and each reducer writes its own rows | Stands |
| [Slow workers in a job](slow-workers.md) | Move their share when that is quicker than waiting | Stands, with [later rules](nights-on-600-workers.md#false-verdicts) for sources |
| [Ready reduces](ready-reduces.md) | A reduce starts only when its partitions are whole | Stands |
| [Jobs in stages](stages.md) | Each stage is an ordinary job to the scheduler | Stands |
| [Balance](scheduler-balance.md) | Place tasks so that all disks end together | Stands, but for [the lane for lost maps](ready-reduces.md) |
| [What a scheduler may forget](scheduler-recovery.md) | Log only boundaries and tasks that write output | Stands |
| [The scheduler's parts](scheduler-packages.md) | Eight packages without a cycle | Stands |
| [What a death costs](what-a-death-costs.md) | A cap on a scan's maps, and a job that mends kept output | Stands |
| [Priorities](priorities.md) | Slots go by priority, then by owner | Stands |
| [Jobs and lasting cuts](lasting-cuts.md) | Do without the workers that cover the broken links | Stands |
| [Runners](runner-supervision.md) | Tasks share warm JVMs, which die with their worker | Stands |
| [Memory](memory.md) | One setting for a worker and its tasks | Stands |
| [A program on each file](each.md) | FUSE for large inputs, the trash for finished runs, and fewer maps for `stream` | Stands |
| [Joined genotypes](genotypes.md) | A table of everyone, and pieces that the log joins | Stands |
| [Shell commands](streaming-processes.md) | A supervisor and three threads for each | Stands |
| [Pipelines](stream-stages.md) | Check each stage of a plain pipeline, and refuse others | Stands |
| [Whether a run of `each` was whole](whole-runs.md) | How `each` knows that a run was neither cut short nor out of room | Stands |
| [A night that keeps no state](night-without-state.md) | It asks the cluster what is missing, and records its end as a job | Stands |
| [One account of a runner's heap](heap-account.md) | A job reserves the least that it needs, and fits the rest to what is free | Stands |
| [One verdict on each worker in a job](one-verdict.md) | One guard, cap and back-off, with evidence of starved cores and slow pulls | Stands |
| [Knowing the versions of a job's programs](versions-of-programs.md) | How `each --resume` knows that its programs are the same | Stands |

## Storing files

| Entry | What it decided or found | Now |
|---|---|---|
| [Frames and live ranges](frames-and-live-ranges.md) | Blocks are self-checking frames, lent to one writer at a time | Stands |
| [How the client writes](client-writes.md) | Frames get their address last, and trees are spread | Stands |
| [The write pipeline](write-pipeline.md) | How a stall is blamed, and groups are filled evenly | Stands |
| [Receipts](receipts.md) | A commit needs signed proof of its bytes | Stands |
| [Small closes](small-closes.md) | Cheaper witnesses, with the same guarantee | Stands |
| [How a task reads](client-reads.md) | Announced ranges, read in sweeps and hedged | Stands |
| [Small reads](small-reads.md) | Every open still asks a quorum | Stands |
| [Analysts first](analysts-first.md) | Write back in pieces, keep to warm heads, spread reads, and overlap a load's commits | Stands |
| [Lagging followers](lagging-followers.md) | One that is behind passes reads on, and stands for election last. Loads wait for a quorum | Stands |
| [Asking early](asking-early.md) | Try again after three times the median, ready the next head, and seat follow-ups where their table has been | Stands |
| [The rack cache](rack-cache.md) | A hot file enters each rack once | Stands |
| [File checksums](file-checksums.md) | Store a CRC32C and an MD5 for each file | Stands |
| [Import](import.md) | Tasks commit their own files; the namespace is the only record | Stands, but [`--update`](unattended-night.md) replaces changed files |
| [An unattended night](unattended-night.md) | Imports from S3, retries that join, labels and the expected end | Stands |
| [Placement and repair](placement-and-repair.md) | Groups of three workers, and repair without state | Stands; large groups are repaired by [stand-ins](stand-ins.md) |
| [Reconciling](reconciling.md) | One loop repairs, catches up and frees space | Stands |
| [Rebalancing and draining](rebalancing.md) | Both use repair's kind of move | Stands |
| [Awaited blocks](awaited-blocks.md) | Repair first copies the blocks that a commit waits for | Its early swap is replaced by [stand-ins](stand-ins.md) |
| [Stand-ins](stand-ins.md) | Cut a group into parts only while it lacks copies, and leave the stored layout alone | Stands |
| [Repair without room](repair-without-room.md) | Share a group's blocks among workers | Stands |
| [One count of copies, and one gate](one-count-of-copies.md) | Only three known copies let another go | Stands |
| [Checking imported objects](import-checksums.md) | Roost computes the store's checksums itself | Stands |
| [Imports that overlap](overlapping-imports.md) | A commit names the log index at which its task looked | Stands |

## Disks and space

| Entry | What it decided or found | Now |
|---|---|---|
| [Several disks](disks.md) | A worker outlives the loss of one | Stands |
| [The I/O scheduler](io-scheduler.md) | Budgets in shared memory | Stands for uplinks; disks have [a queue](disk-queue.md) |
| [Repair on full links](repair-on-full-links.md) | The leader keeps a fifth of each uplink free while jobs use it | Stands |
| [The disk queue](disk-queue.md) | Each disk has one queue, which measures it | Stands |
| [Slow disks and scrubbing](slow-disks-and-scrubbing.md) | Each disk has a measured speed, and a scrubber with a deadline | Stands |
| [Jobs and full disks](full-disks.md) | Shares tell a job that is too big from one that should wait | Estimates replaced by [space-ledger](space-ledger.md) |
| [A ledger of space](space-ledger.md) | Each worker knows who holds its bytes | Stands |
| [Waiting for space](waiting-for-space.md) | A shortage has an amount and an end | Stands |
| [A job's unknown needs](needs-unknown.md) | Spare the trash unless it gives a task a quarter more room | Stands |

## Metadata and consensus

| Entry | What it decided or found | Now |
|---|---|---|
| [Ratis](ratis-integration.md) | Keep its elections and log, and replace its transport | Stands |
| [Old and empty folders](untrusted-folders.md) | A node that starts must catch up before it votes | Stands |
| [A cold start with a node dead](cold-start.md) | Workers, as notaries, let four nodes start | Replaced by [no-start-of-four](no-start-of-four.md) |
| [No start of four](no-start-of-four.md) | A cold start needs all five nodes, or an operator | Stands; the notaries' code is [gone](end-of-format-5.md) |
| [Rehearsals](rehearsals.md) | The leader tries each entry before it logs it | Stands |
| [Commands](command-classes.md) | One class for each, with no default rule | Stands |
| [The namespace](namespace-and-pins.md) | Jobs pin their input, and removed trees are reaped later | Stands |
| [The keys of ranges](range-keys.md) | A block's last 32 ranges share a fixed key | Stands |
| [Late requests](late-requests.md) | Hold back a try whose names have changed since | Stands |
| [Fair admission](fair-admission.md) | Owners share a node's seats, and the excess is told when to return | Stands |
| [Ids](ids.md) | Floors, marks and witnesses keep ids from being reused | Stands |
| [Lost metadata](lost-metadata.md) | One state machine for recovery, restore and resume | Stands |
| [Backups](backup-and-restore.md) | A stream of keys and values, from any node | Stands |
| [The leader at 2,000 workers](leader-at-2000-workers.md) | Take work that grows with the cluster off the heartbeats' path | Stands |

## The network and health

| Entry | What it decided or found | Now |
|---|---|---|
| [Transport](transport.md) | JDK sockets, one connection for each conversation | Stands |
| [Slow is not dead](slow-is-not-dead.md) | Pings tell congestion from death | Stands, within [one view](one-view-of-health.md) |
| [Busy is not hung](busy-is-not-hung.md) | A disk that still finishes writes gets a minute | Stands |
| [One view of health](one-view-of-health.md) | The leader and the scheduler share one | Stands |
| [Outages and maintenance](outages-and-maintenance.md) | Excuse a silent rack for a minute, and restart machines in waves | Stands |
| [Watching a cluster](watching.md) | Timelines live in the log, and the page is a client | Stands |
| [Bounded calls](bounded-calls.md) | A lane for each node and method, with turns that lapse | Stands |
| [Limits of servers and writers](limits-of-servers-and-writers.md) | Pages, lobbies and reports are shared, each with a bound | Stands |

## Rights, removal and security

| Entry | What it decided or found | Now |
|---|---|---|
| [Credentials](credentials.md) | A key for each role and analyst, and confined jobs | Stands |
| [Rotating credentials](rotating-credentials.md) | Replace an analyst's credential with no stop | Stands |
| [Confining jobs further](confining-further.md) | No stricter option was taken, since each breaks jobs | Stands |
| [Rights](rights.md) | Shares, tickets, the audit trail and quotas | Stands |
| [Hosts and guests](hosts-and-guests.md) | Only a host has rights over others' files | Stands; its checks during an upgrade are [gone](end-of-format-5.md) |
| [Owners and the trash](owners-and-trash.md) | Folders keep totals, and a removal is a move | Stands, with later rules for [hosts](hosts-and-guests.md) and [space](waiting-for-space.md) |
| [Snapshots](snapshots.md) | One log entry freezes a folder's links | Stands |
| [Purges after a restore](repeating-purges.md) | Workers bring lost purges back | Undone |
| [What a purge misses](what-a-purge-misses.md) | Trials for three gaps | Undone; the gaps are open |
| [What a restore turns back](what-a-restore-turns-back.md) | Each table survives, or is named to the admin with a step | Stands |
| [Holes that stay, and why](holes-that-stay.md) | Why some holes in confinement, purges and the trail have no fix | Stands |

## The mount, S3 and Hadoop

| Entry | What it decided or found | Now |
|---|---|---|
| [The mount](mount.md) | libfuse's low-level interface, for an inode for each stored file | Stands |
| [The S3 endpoint](s3.md) | Jetty and our own protocol code; exported tables | Stands |
| [Writing through S3](s3-writes.md) | Uploads and conditions on write-once files | Stands |
| [S3's dated conditions](s3-dates.md) | Compare as S3 does, and mark files that share a second | Stands |
| [The Hadoop connector](hadoop-connector.md) | One client for Java 17 and 25 | Stands |
| [A committer for Spark](spark-committer.md) | Each job has pending files of its own | Stands |

## Releases and upgrades

| Entry | What it decided or found | Now |
|---|---|---|
| [The archive](packaging.md) | It brings its own Java | Stands |
| [Starting JVMs](start-up.md) | A trained cache of classes and profiles | Stands |
| [Versions side by side](versions-side-by-side.md) | A range of protocols, and an active format | Stands, from [format 6](end-of-format-5.md) on |
| [The end of format 5](end-of-format-5.md) | It still opens, but no cluster runs in it | Stands |
| [Stored logs](stored-logs.md) | Replay each release's logs to the same tables | Stands |

## Tests and reviews

| Entry | What it decided or found | Now |
|---|---|---|
| [The fault runner](fault-runner.md) | Record clients under faults, and check each promise | Stands |
| [The simulation](simulation.md) | Run the real decisions from a seed | Stands |
| [Checks side by side](checks-side-by-side.md) | One pool of JVMs for all tests, beside the faults | Stands |
| [Promises and tests](promises-and-tests.md) | Which test shows each promise | A list for look-up |
| [Changed tests](changed-tests.md) | Whether each changed test stayed as strict | A record |
| [Gaps in the tests](gaps-in-tests.md) | Stages and lost metadata in the simulation | A record |
| [The independent check](independent-check.md) | Rights, snapshots, S3 and stages under faults | A record |
| [The testers' scripts](finds-checked.md) | Which held when run again | A record |
| [Upgrades from outside](upgrades-checked.md) | Upgrades, restores and recoveries under load | A record |
| [Separate machines](separate-machines.md) | The first faults and power cuts on VMs | A record |
| [Power cuts](power-cuts-on-machines.md) | Cuts at commits and repairs, on VMs | A record |
| [Following the manual](following-the-manual.md) | Setting up a cluster from the docs alone | A record |
| [Overload](overload-and-unexplained.md) | Queues under overload, and two unexplained events | A record |
| [Leads that changed no code](core-leads.md) | Suspicions about storage and consensus | A record |
| [Assumptions](library-assumptions.md) | The code, read beside its libraries' sources | A record |
| [Review of storage](design-review-storage.md) | Defects and simplifications | A record |
| [Review of jobs](design-review-jobs.md) | Defects and simplifications | A record |
| [The review of `0058348`](review-follow-up.md) | What became of each finding | A record |
| [Promises restored](promises-restored.md) | What a shorter manual had dropped | A record |
| [Limits of imports, S3 and the trash that stay](limits-of-the-doors.md) | What was weighed, and not built | Stands |
| [The testers of the first fixes in format 8](testers-of-format-8.md) | What they left open, with causes | A record |
| [Faults under load](faults-under-load.md) | Why six faults missed their limits on saturated cores | Stands |

## Measurements

| Entry | What it decided or found | Now |
|---|---|---|
| [The baseline](baseline.md) | The first version that passed all tests | A record |
| [The critical path](critical-path.md) | Where an unthrottled scan's time went | A record |
| [The disks' floor](night.md) | A first night on throttled disks | A record |
| [Loading and sorting](load-and-sort.md) | Bottlenecks of `put`, small files and the sort | A record |
| [Real machines](real-machines.md) | Nights on capped machines, and the sums for 400 TB | A record |
| [Reaching 600 workers](full-shape.md) | What broke on the way | A record |
| [Six hundred workers](six-hundred-workers.md) | Three runs on 200 machines | A record |
| [Where the time goes](where-the-time-goes.md) | Each phase of the nights on 600 and 2,000 workers, and of the real night, beside its limit | A record |
| [The real night with cheaper rows](real-night-with-lanes.md) | The release and this version on eight machines, also with a death | A record |
| [Three short jobs that got slower](slower-short-jobs.md) | The leader's death, the one-file job and the first night of small files | A record |
| [The targets, at release `82908b40`](targets.md) | Each code, with its figure and verdict | A record |
| [The last ones on 600 workers](nights-on-600-workers.md) | A storm of trials, false verdicts, and pieces behind full links | Stands |
| [Slices of the real night](real-slices.md) | Fixed blocks of linked variants, with hits that grow with the cohort | Stands |
| [The phenome night](phenome-night.md) | 1,000 phenotypes, scaled down | A record |
| [Held speeds](held-speeds.md) | Winning back loading, the sort and small jobs | A record |
| [The cost of exactness](cost-of-exactness.md) | What full fits cost, before the tiers | A record |
| [The cost of fixes](cost-of-fixes.md) | What the fixes after `3ae707c4` cost | A record |
| [Today's figures](final-figures.md) | How the performance page's were taken | A record |
| [Earlier figures](earlier-figures.md) | The performance page of earlier versions | A record |
| [The limits, on 600 workers](limits-on-600-workers.md) | Deaths and a starved machine beside analysts and ten other jobs | Stands |
