# Bugs

Who found each, how it showed, its cause, the fix, its test and its cost. The testers were independent models.
Each file describes the code of its time. The manual lists the [known issues](../../docs/known-issues.md) that are still open.

## Genotype files

- [A `.pgen`'s dosages were dropped with their samples](pgen-dosages-dropped.md)
- [A batch in a text format was skipped like an index](text-genotypes-skipped.md)
- [A batch whose calls were all in LGT was taken as missing](batch-without-gt.md)
- [A chromosome in shards was skipped like an index](shards-skipped.md)
- [A filter did nothing or too much, and a `.bed` batch was skipped](filters-and-bed-dropped-silently.md)
- [A lone `.` as GT doubled the DS beside it](lone-dot-doubled-a-dosage.md)
- [A misspelt `scan --exclude` let a withdrawn batch in](misspelt-exclude.md)
- [A padded variant passed for a gVCF, and a failed gVCF record did not](padded-variant-called-gvcf.md)
- [A side file was read though `--exclude` named it](excluded-side-file-was-read.md)
- [A tab that ends each line hid a lost column](ending-tab-taken-for-call.md)
- [A VCF in a wrapping that the scan couldn't open was skipped](wrapped-vcf-skipped.md)
- [A VCF under another name was only counted as skipped](vcf-under-other-name.md)
- [A wildcard that matched only folders excluded nothing](wildcard-names-folder.md)
- [An archive hid a batch behind its first MiB](archive-hid-a-batch.md)
- [An encrypted archive was skipped](encrypted-archive-skipped.md)
- [An encrypted batch inside an archive was skipped](encrypted-member-skipped.md)
- [Dosages that no longer belonged to their calls were tested](stale-dosages.md)
- [Files without genotypes failed a scan](sidecars-refused.md)
- [Filters and counts were wrong on X and Y](filters-on-x-and-y.md)
- [GP that adds up to less than one gave too small a dosage](gp-not-normalised.md)
- [gVCFs with a record for each base were scanned as called VCFs](gvcf-for-each-base.md)
- [`--hwe` chose its calls by their genotype](hwe-chose-calls-by-genotype.md)
- [`--hwe` dropped the ends of X in an export of men alone](hwe-at-the-ends-of-x-in-men.md)
- [Males' dosages on X counted half where there was no GT](dosage-of-unknown-ploidy.md)
- [Three spellings of other tools were misread](other-tools-spellings.md)
- [Up to three extra lines in a .fam passed](fam-with-extra-lines.md)
- [VCF lines that end in a tab were refused](vcf-trailing-tab.md)
- [With `--pass-only`, a batch's carriers were tested as 0/0](failed-record-becomes-reference.md)
- [`--fasta` refused usual references](fasta-refuses-usual-references.md)
- [A recessive test refused ALTs that bcftools had split](recessive-refuses-split-alts.md)

## Joining batches and naming variants

- [A failed record without ALT let a PLINK record be turned round](failed-no-alt-turns-indel.md)
- [A line without ALT, written twice, blanked every variant at its position](no-alt-twice.md)
- [A name that is one variant's place and another's ID](names-that-spell-a-place.md)
- [A padded record without ALT did not count for shortened variants](no-alt-padded.md)
- [A PLINK batch that was all G was missing for A>T](homozygous-batch-other-alts.md)
- [A PLINK batch that was all homozygous for ALT was left out](provisional-no-alt.md)
- [A PLINK insertion was turned into a deletion](provisional-indel-turned.md)
- [A reference block with a real ALT was read as one site](block-beside-real-alt.md)
- [A repeat's two indels vanished from two BGEN batches](repeat-indels-vanish-in-two-bgens.md)
- [A sound follow-up was refused for lack of evidence on strands](strand-of-a-named-place.md)
- [All alleles of an HLA gene became one NA row](hla-markers-one-row.md)
- [An indel got two rows, each with some of the samples](opposite-indels-two-rows.md)
- [An indel lost a batch whose ID spelt it in another style](indel-ids-in-two-styles.md)
- [`--fasta` made an indel NA that one batch wrote at two places](indel-spelt-twice-in-a-batch.md)
- [An indel that batches aligned differently lost its hit](indel-aligned-two-ways.md)
- [An indel with `PR` joined the wrong variant](indel-of-unknown-direction.md)
- [An insertion was pooled with a deletion, and one indel was refused as two](insertion-pooled-with-deletion.md)
- [Batches that cancel each other were scanned with exit 0](unsound-cohorts-scanned.md)
- [Calls went to the wrong people, and people dropped out](one-identity-for-a-person.md)
- [Insertions of different lengths became one row](insertions-pooled.md)
- [Names took the wrong variant, or none](names-take-the-wrong-variant.md)
- [One variant got two rows of half the samples, or two variants one row](one-variant-two-rows.md)
- [Other builds, other strands and one-person VCFs passed](batches-that-did-not-fit.md)
- [PLINK's non-carriers of an indel became 1/1](indel-turned-on-a-guess.md)
- [Provisional indels and MNPs were joined wrongly, or not at all](provisional-records-misjoined.md)
- [Records without ALT gave samples genotypes that they lack](no-alt-invents-genotypes.md)
- [Records without ALT were joined to indels the wrong way round](no-alt-joins-indel.md)
- [`--region` missed another strand or build, or refused sound arrays](region-judged-batches-nearby.md)
- [Symbolic alleles with other contents became one row](symbolic-content-pooled.md)
- [`--ref-first` split every variant, or did nothing](ref-first-splits-or-does-nothing.md)
- [At rare variants, two runs of one plate passed for strangers](genotypes-writes-withdrawn-at-rare-variants.md)
- [A few trios in a file let a withdrawn person be written](genotypes-writes-withdrawn-beside-trios.md)
- [`--keep` took another clinic's namesake if just one number overlapped](keep-takes-namesake-at-one-overlap.md)

## Tables and lists of samples

- [A code for missing among real values was fitted as a number](code-among-real-values.md)
- [A covariate without a name was dropped silently](nameless-covariate-dropped.md)
- [A disease of one sex was refused or skipped](disease-of-one-sex.md)
- [A filtered data frame's index was taken for the ids](row-numbers-taken-as-ids.md)
- [A long heading failed a scan in its reducers](long-column-name.md)
- [A row of means hid ids and row numbers](summary-row-hides-ids.md)
- [A second column of ids was fitted as a covariate](second-id-column.md)
- [A stray full stop made a level, and full-width digits a contig](near-twin-names.md)
- [A table's first sample became its header](table-without-header.md)
- [Codes for missing were fitted as numbers](codes-for-missing.md)
- [Half a bgzip table was scanned as if whole](table-cut-short.md)
- [pandas' default column names were refused](columns-numbered-from-zero.md)
- [Phenotypes of a sub-cohort failed the scan after its maps](subcohort-phenotypes.md)
- [Row numbers were fitted as a covariate](row-numbers-as-covariate.md)
- [Rows of means made a case/control phenotype linear](summary-rows-make-linear.md)
- [Testing BMI too took it out of another phenotype's covariates](other-phenotype-drops-covariate.md)
- [Withdrawn people stayed in the scan if their lines had a date](dated-lines-passed-over.md)
- [A short note after an id kept a withdrawn person in the scan](short-note-keeps-withdrawn-person.md)

## Statistics

- [A huge outlier in a group without called cases hid its covariate](outlier-hid-a-covariate.md)
- [A site without a member in the draw gave a wrong Z](undrawn-site.md)
- [Case/control BETA and SE gave false hits when pooled](pooled-firth-effects.md)
- [Case/control rows missed their accuracy](case-control-shortcuts.md)
- [Covariates were dropped that weren't redundant](covariates-dropped.md)
- [Firth's fit could stop short of its peak](firth-stops-early.md)
- [Haploid alleles got too small a P](haploid-half-step.md)
- [Null variants with 11 to 20 carriers were not calibrated](eleven-carriers.md)
- [P was too large where few cases were expected among the carriers](few-expected-cases.md)
- [P depended on where a fit without an end had stopped](certain-samples-in-tails.md)
- [Skewed traits gave false hits](skewed-traits-gave-false-hits.md)
- [Two tests of the scan's statistics had become weaker](weakened-statistics-tests.md)
- [Vague haploid dosages got too large a P](vague-haploid-dosages-p-too-large.md)
- [Spread-out dosages got too large a P](spread-dosages-p-too-large.md)
- [With missing calls and many cases, a hit got a wrong P and BETA](tails-took-a-bound-for-a-weight.md)
- [Without covariates, Z² was not quite the trend test's](trend-test-from-a-draw.md)
- [Matched sets made hits](matched-sets-make-hits.md)
- [Recessive and dominant tests on X found the sex](recessive-on-x-finds-the-sex.md)
- [Strata missed groups, and needless ones lost hits](strata-missed-groups.md)
- [`--max-p` dropped rows at its limit](max-p-dropped-rows.md)
- [`roost verify` passed nearly any P of a SKEWED row](verify-passed-any-skewed-p.md)
- [A conditional tail of 1e-5730](conditional-tail-of-sure-samples.md)
- [Recessive rows on X ignored the sexes' spreads](recessive-on-x-ignored-the-spread.md)
- [Variants of a group with wild values were too bold with very few or very many carriers](wild-groups-with-few-or-many-carriers.md)
- [A wild value at a cluster's edge escaped its pool](wild-value-at-a-clusters-edge.md)
- [A small ancestry's own variants got a wrong Z and SE](private-variant-wrong-z.md)
- [Additive rows on X were too bold without a covariate for the sex](additive-x-too-bold.md)
- [Tiny batches that list only what they carry made hits](tiny-batches-make-hits.md)
- [Wild values without peers were too bold](wild-values-without-peers.md)
- [The guards for tiny batches lost true hits](guards-for-tiny-batches-lose-hits.md)

## Gene tests

- [A burden's effect ignored carriers in a group without cases](burden-beside-a-group-without-cases.md)
- [A burden's SE was off beside two groups without cases](burden-beside-two-groups-without-cases.md)
- [A category in other capitals left its mask](category-in-other-capitals.md)
- [A gene test fitted rounding as a covariate](gene-fit-on-rounding.md)
- [A gene test took an ALT that no set listed](gene-takes-the-other-alt.md)
- [A gene whose hit was withheld looked like a null gene](doubtful-gene-looks-null.md)
- [A new batch took variants out of their sets](new-batch-renames-a-sets-variants.md)
- [A set list with tabs between its variants was refused](regenies-set-list-refused.md)
- [A set lost a covariate whose outliers lay outside it](set-lost-a-covariate.md)
- [A set that listed both of a repeat's indels was refused](set-with-both-indels-refused.md)
- [A set that many samples lack could have a wrong Z](gene-step-error-too-small.md)
- [Absent calls made false hits in gene tests](absent-calls-make-gene-hits.md)
- [Gene tests dropped most imputed carriers](gene-tests-drop-imputed-carriers.md)
- [Gene tests went wrong beside a far-out covariate value](gene-p-beside-an-outlier.md)
- [Genes and lists lost variants whose REF was a guess](gene-loses-swapped-variants.md)
- [Small gaps made gene hits](small-gaps-make-gene-hits.md)
- [SKAT was too bold for rare diseases and skewed traits](skat-too-bold.md)
- [A flipped bit changed a long gene's row](gene-columns-unchecked.md)
- [Gaps in one ancestry made gene hits](gaps-in-one-ancestry-make-gene-hits.md)
- [Random gaps lost true genes](random-gaps-lose-true-genes.md)
- [A kit of another ancestry lost true genes](kit-of-another-ancestry-loses-genes.md)
- [Gaps in a substudy made gene hits](gaps-in-a-substudy-make-gene-hits.md)
- [The table's order changed SKAT](table-order-changes-skat.md)
- [A batch that lacked one ancestry's variants made gene hits](batch-lacks-one-ancestrys-variants.md)

## Models

- [A disease lost its predictions when a stray row hid its coding](recoded-phenotype-lost-predictions.md)
- [A model accepted what it could not check](model-accepted-what-it-could-not-check.md)
- [A model corrected too much, or nothing](model-corrects-wrongly.md)
- [A model lost the indels that a new batch turned round](model-lost-an-indel-that-was-turned-round.md)
- [A model of `3ae707c4` missed a changed column](old-model-missed-changes.md)
- [A model showed people's diagnoses and covariates to its readers](model-held-peoples-values.md)
- [A model shrank BETA in large families](beta-shrunk-in-families.md)
- [A model was used after its columns had changed](model-outlives-its-table.md)
- [A model's weight was applied to both A/G and G/A](opposite-snp-predicted-twice.md)
- [A region's scan didn't say that new samples lost the model's indels](model-indel-left-out-unsaid.md)
- [Another fit's weights passed for a model's own](another-fits-weights-pass.md)
- [Lost rows hid renamed levels from a model](lost-rows-hid-renamed-levels.md)
- [`--model` took `GL000251.2` for chromosome X](alternate-locus-without-its-chromosome.md)
- [New samples gave a model the opposite indel](old-models-swapped-indels.md)
- [New samples still took the mean at some indels that were turned round](model-indel-needed-too-much-proof.md)
- [New samples took the mean at an indel that their batch had turned round](model-indel-turned-round.md)
- [Some spellings of ids and contigs undid a model](model-misreads-names.md)
- [The check of a model's table erred both ways](changed-table-misjudged.md)
- [A covariate that was added to a model's gave false hits](added-covariate-gave-false-hits.md)
- [Ancestry passed for kinship](ancestry-passed-for-kinship.md)
- [A model of few variants multiplied strangers' BETA](linkage-passed-for-kinship.md)
- [An added covariate lost true hits at its own loci](added-covariate-lost-true-hits.md)

## Running a scan, and its results

- [A lone phenotype's plots lacked its name](lone-plot-unnamed.md)
- [A plotted scan's output depended on its submitter](points-depend-on-submitter.md)
- [A power cut left an empty export](export-power-cut.md)
- [A scan of thousands of phenotypes failed after its maps](many-phenotypes-fail-late.md)
- [A scan with `--max-p` was killed for making no progress](max-p-times-out.md)
- [Scans were slow on other processors than the build's](profiles-of-other-vectors.md)
- [`cat` and `export` joined two jobs' parts](mixed-results.md)
- [`export` cut rows at a carriage return](export-carriage-return.md)
- [Exports claimed what the scan did not know](exports-claimed-too-much.md)
- [METAL would not pool a SNP whose REF differed between cohorts](metal-marker-by-ref.md)
- [Nothing bounded a scan's phenotypes × reduces](too-many-parts.md)
- [The scan's temporary files had no checksums](scan-files-unchecked.md)
- [The summary's skipped files depended on `--maps`](summary-depends-on-maps.md)
- [Thousands of phenotypes ran a small worker out of heap](many-phenotypes-small-heap.md)
- [Two loads of a cohort give the same rows in other Parquet bytes](parquet-bytes-by-load.md)
- [Two temporary files of the scan had no checksum](scan-files-without-checksums.md)
- [`verify` accepted any P where its own was too small for a double](verify-tiny-p.md)
- [`export` passed a result that lacked a part](result-lacks-a-part.md)
- [The night scanned yesterday's cohort, or stuck](night-trusts-its-own-mark.md)
- [A refused, unfinished or late night raised no alert](bad-night-raises-no-alert.md)
- [`--against` called unchanged loci gone](loci-gone-under-max-p.md)
- [`results --id` missed a name beside a comma](id-misses-name-beside-comma.md)
- [Scans that were admitted crashed their runners](admitted-scans-crash-runners.md)

## Shell commands and text input

- [A background process in its own session hung the task](stream-background-process.md)
- [A helper's output was cut while storage stalled](stream-helper-cut.md)
- [A mapper that kept reading was killed for "no progress"](stream-reader-timed-out.md)
- [A refusal's advice made streamed commands wrong](stream-advice.md)
- [A shipped program lost to the worker's](stream-shadowed-program.md)
- [A sound zstd file with a long window was called damaged](zstd-window-called-damage.md)
- [A streamed job succeeded with half of its output, or with other output than bash gives](stream-traps.md)
- [A streamed job succeeded with lines missing](stream-pipelines.md)
- [Any process's file on a hung disk stalled streamed commands](stream-hung-stranger.md)
- [Brotli under another name passed for lines of text](brotli-passed-for-text.md)
- [Compressed bytes, archives and UTF-16 passed for lines of text](packed-bytes-as-text.md)
- [Empty splits of a gzip file started mappers](stream-gzip-splits.md)
- [ORC, Arrow and XLS files passed for text](binary-tables-as-text.md)
- [`stream` added a newline to binary output, and dropped files without a word](stream-damages-binary-output.md)
- [The launcher's locale overrode a command's](stream-locale.md)
- [`--whole-file` showed a file another's index](stream-stale-index.md)
- [`stream` sorted a combiner's gzip](stream-sorts-packed-output.md)
- [`stream` succeeded on a cut file if the mapper hid the failure](stream-hidden-cut-input.md)

## Reuse

- [A job reported more reused bytes than its input has](reused-bytes-of-stages.md)
- [A job succeeded on a failed attempt's kept output, or on a mix of two attempts](failed-attempt-kept.md)
- [A kept job failed on later nights for its counters](later-night-fails-for-counters.md)
- [A kept job used what its gatherer had read from a file that was since replaced](gatherer-opens-changed-file.md)
- [A kept job's notices ended the workers, again after each restart](notices-kill-workers.md)
- [A later scan chose another cohort's shuffle, or failed for the space that it held](wrong-shuffle.md)
- [A shared value carried a reference into kept output](shared-value-in-kept-work.md)
- [A shuffle still piled on a worker that came late](shuffle-piled-on-late-worker.md)
- [A stage reduced another stage's map output](stages-share-kept-output.md)
- [A static field carried a reference into kept output](static-field-in-kept-work.md)
- [An argument that was left out of `keep`'s text gave stale output](argument-left-out-of-keep.md)
- [Kept output used up a worker's file descriptors](kept-descriptors.md)
- [No backup overtook a slow machine's maps](slow-machine-holds-a-later-night.md)
- [Replacing one worker decoded more than a sixteenth](replaced-worker.md)
- [Reuse dropped records of a file that a snapshot showed again](snapshot-shows-a-file-twice.md)
- [Shared values outlived what they were made from](shared-values-outlive-their-source.md)
- [Small kept runs before a large one were never merged](small-runs-unmerged.md)
- [Unused kept output kept a job's reference out](kept-blocks-reference.md)
- [`mend-kept` paged for the night, failed, or never ran](mending-pages-fails-or-is-forgotten.md)
- [Kept files seemed to outlast a purge](kept-files-after-a-purge.md)
- [Every follow-up asked every worker](follow-ups-ask-everyone.md)
- [After a death, follow-ups fell back on maps together](follow-ups-fall-back-together.md)
- [A worker that had left for good excused every short mirror](old-loss-excuses-mirrors.md)

## Jobs and runners

- [A codec that reused its buffer lost its keys](codec-reuses-buffer.md)
- [A drained worker kept a job retrying on a broken installation](drained-worker-hid-broken-installation.md)
- [A Java job succeeded without its late records](late-records-dropped.md)
- [A job could crash or stall its worker through the budget files](budget-files-damaged.md)
- [A job could have its worker killed for memory, or take all its processes](job-starves-its-worker.md)
- [A job met what an earlier one had left in its runner](next-job-met-leftovers.md)
- [A job skipped the file that it was given](named-input-skipped.md)
- [A job whose `Check` throws succeeded if it had nothing to sample](check-skipped.md)
- [A job whose reference had a long name was retried for ever](long-reference-never-ends.md)
- [A large task of low priority kept a high one from starting](big-task-blocks-high-priority.md)
- [A metadata node with its own account stopped all jobs on its machine](others-folder-stops-runners.md)
- [A part's trailer went to another file](trailer-gets-the-wrong-files.md)
- [A runner that filled `--memory` kept other jars out for a whole phase](full-runner-starves-others.md)
- [A stopped attempt made later jobs fail](failed-initialiser-spoils-runner.md)
- [A task that left its thread interrupted was tried for ever](interrupt-retried-for-ever.md)
- [A task that ran `java` cost its runner](java-task-ends-runner.md)
- [A task that replaced its work folder was retried for ever](work-folder-replaced.md)
- [A task's folder whose name wasn't UTF-8 was never deleted](latin1-folder-stays.md)
- [A waiting client could hear of another job](wait-hears-of-another-job.md)
- [After a failover no worker could attach](attach-too-large.md)
- [Eight workers without runners failed a job that others could run](many-workers-without-runners.md)
- [Failed attempts and stopped nodes left no reason](failures-left-no-reason.md)
- [Forty small jobs started hundreds of JVMs](many-jobs-many-jvms.md)
- [`job wait` returned while its job ran](job-wait-gives-up.md)
- [Jobs' arguments and maps' records had no bound on their sum](jobs-records-unbounded.md)
- [Large reports hung a job, its cancel and `job list`](reports-outgrow-messages.md)
- [Long records ended every worker](large-pairs-kill-workers.md)
- [One worker whose runners didn't start failed a job during a drain](broken-holder-during-a-drain.md)
- [One worker without runners failed a job that ran on the others](one-bad-worker-fails-job.md)
- [Reducers waited for a stalled `Check` for ever](stalled-check-hangs-job.md)
- [Two waits of a job had no way out](waits-without-a-way-out.md)
- [A job waited for ever for partitions that were ready](home-never-said-ready.md)
- [Four kills by the kernel failed a sound job](killed-runner-costs-a-try.md)
- [A worker's stop could overtake the removal of an ended job's map output](stop-overtakes-removal.md)
- [Kills on one machine could fail a job](kills-on-one-machine-fail-a-job.md)
- [With 1,000 jobs, `job list` and the metrics didn't answer](many-jobs-stall-job-list.md)
- [Pieces that waited their turn were divided](pieces-divided-for-their-turns.md)
- [One quiet worker stopped backups everywhere](quiet-worker-stops-backups.md)
- [Refills went back to a sick machine](refills-return-to-a-sick-machine.md)
- [A home with starved cores or a congested link held a job until it died](starved-home.md)
- [Waiting follow-ups swamped the scheduler](waiting-jobs-swamp-the-scheduler.md)

## Full disks and early purges

- [A backup attempt took the room that its original waited for](backup-of-a-waiting-writer.md)
- [A former holder's kept copy took the room for its own repair](kept-copy-blocks-repair.md)
- [A full disk was measured in the wrong place, and for the wrong job](others-bytes-counted-as-a-tasks.md)
- [A full local disk was blamed on the task, or on nobody](full-local-disk-misjudged.md)
- [A full temporary folder emptied the trash, and a full data disk cost tries](full-tmp-empties-trash.md)
- [A high job's refused `fallocate` failed it beside a low job](refused-reservation-fails-job.md)
- [A hopeless job kept the disks full for 15 minutes beside a small one](hopeless-job-beside-a-small-one.md)
- [A job failed for disks that others had filled](job-blamed-for-full-disks.md)
- [A job failed for room that a finished job still held](finished-job-holds-room-unseen.md)
- [A job failed for space beside roomy disks of the same workers](task-tied-to-one-disk.md)
- [A job failed for space that the trash held](trash-starves-jobs.md)
- [A job said that empty disks were full](paused-job-says-disks-are-full.md)
- [A job that can never fit failed late](job-too-big-fails-late.md)
- [A job that fitted failed for its stopped attempt's output](stopped-output-fails-job.md)
- [A job that waited for room failed when it got some](job-fails-when-room-returns.md)
- [A job waited without end for a dead worker's room](job-waits-for-dead-worker.md)
- [A job with a hot key filled home after home before it failed](hot-key-fails-late.md)
- [A map that fitted on half of the workers never tried them](job-fails-beside-roomy-workers.md)
- [A repair waits beside a trash that has the room](repair-waits-beside-trash.md)
- [A restart of the cluster purged the trash, with room to spare](restart-empties-trash.md)
- [A restart of the only roomy worker failed a job for space](restart-fails-job-for-space.md)
- [A restart purged the trash for a job, and a short cut failed one](absent-worker-costs-trash-or-job.md)
- [A stopped attempt's output cost the trash](stopped-output-costs-trash.md)
- [A task that fitted on no disk emptied the trash](hopeless-task-emptied-trash.md)
- [A task whose temporary file fitted nowhere was tried for ever](temp-file-fills-disks.md)
- [A task's word of a full disk cost kept output](words-of-a-full-disk-evict.md)
- [A worker in a restart loop kept an oversized job alive](restart-loop-keeps-oversized-job.md)
- [A worker or a disk with room was passed over](room-passed-over.md)
- [A write was refused for space that had come back](refused-on-old-figures.md)
- [A write was refused while other workers had room](write-gives-up-on-heads.md)
- [After a restart, a shuffle that needed every worker failed for space](restart-fails-large-shuffle.md)
- [Another file system's "no space" purged the trash of well-filled disks](other-disk-empties-trash.md)
- [Jobs used a worker's first disk however full it was](added-disks-unused-by-jobs.md)
- [One full disk kept a worker from starting](full-disk-stops-start.md)
- [One full disk made a later scan go round for ever](full-home-livelock.md)
- [The newest removal was purged first](newest-removal-purged-first.md)
- [The trash was purged for nothing](trash-purged-for-nothing.md)
- [The trash was purged with ample space, or when a clock leapt](trash-emptied-early.md)
- [Three copies stayed in one rack, beside trash that could have made room](repair-leaves-one-rack.md)
- [Three ways in which a job that fitted failed for space](jobs-that-fit-failed.md)
- [Tiny removals kept the disks full](tiny-removals-keep-disks-full.md)
- [Two full workers stopped a job that others had room for](two-full-homes.md)
- [What a moved shuffle left behind took room and time](leftovers-of-a-moved-shuffle.md)
- [Workers on one host counted as having the same disks](own-disks-counted-as-shared.md)
- [Writes were refused while only the trash filled the disks](removed-snapshot-never-gives-way.md)
- [A hopeless job kept the disks full for 15 minutes](hopeless-job-waits-for-room-that-came.md)

## Writing, reading and importing files

- [A change just before `put`'s commit was never noticed](changed-before-commit.md)
- [A client failed once its own worker was forgotten](own-worker-forgotten.md)
- [A client with 1,500 threads failed its saves at a failover](threads-overflow-lobby.md)
- [A close was acknowledged on holders that had died](close-on-dead-holders.md)
- [A commit could start or end inside a frame](commit-inside-a-frame.md)
- [A copy whose source failed saved a cut file](cut-file-saved.md)
- [A failed import left an empty target](import-leaves-empty-target.md)
- [A hard link to an excluded link was imported](import-hard-linked-link.md)
- [A joined file could get a false CRC32C](joined-file-with-a-false-crc.md)
- [A joined file could not be read straight through](read-past-a-short-frame.md)
- [A late removal undid a write that changed no link](late-removal-of-a-name-asked-for-again.md)
- [A link defeated `import --exclude`](import-exclude-link.md)
- [A repeated call passed over its earlier failure](close-retried.md)
- [A withdrawn batch came in by a link that ends with a slash](link-with-spare-slash.md)
- [A withdrawn batch came in by a link to one of its own links](link-through-excluded-link.md)
- [A write failed with an undocumented code](write-unreachable.md)
- [A writer's listing left out her own files](get-leaves-out-her-files.md)
- [An excluded file came in through a second mount of its folder](excluded-file-in-second-mount.md)
- [An import exited 5 after it had saved files](import-exits-5-after-saving.md)
- [An import ran for ever on a name that was listed twice](import-never-ends.md)
- [An interrupted call hid that it may have taken effect](interrupt-hides-a-change.md)
- [Commands lost their result on a full disk](results-to-full-disk.md)
- [Exit 5, "nothing changed", after a change](exit-5-after-a-change.md)
- [Four small faults of `put`, `import` and `ls`](small-client-faults.md)
- [`get` blamed a sound file](get-names-a-sound-file.md)
- [`get` copied a closed snapshot as an empty folder](get-left-out-closed-snapshot.md)
- [`get` could replace a new file](get-overwrites.md)
- [`get` failed midway, or said that nothing had changed](get-long-name.md)
- [`get` took longer over a small output than over a large one](get-crawls-over-small-output.md)
- [`import` never stored a file dated after 2262](import-time-after-2262.md)
- [`import` stored a new mount as an empty folder](import-misses-new-mount.md)
- [Many files under a long path couldn't be saved](long-paths-in-bulk.md)
- [Names that were not UTF-8 became other names](latin1-arguments.md)
- [One worker with other settings made puts fail](refusing-worker-fails-puts.md)
- [`put --resume` and `import` passed over an older replacement](older-replacement-unseen.md)
- [`put -` with a closed stdin saved the JDK's modules](closed-stdin.md)
- [`put` saved a file that was rewritten meanwhile](torn-in-tree.md)
- [Six kinds of late change still undid later ones](late-changes-that-still-landed.md)
- [Uploads, repeats and jobs were acknowledged without their copies](acknowledged-on-dead-holders.md)
- [A read failed, though each of its frames had a good copy](read-gives-up-on-a-damaged-holder.md)
- [The manual's check with `md5sum` could pass a damaged copy](md5sum-misses-a-damaged-copy.md)
- [A killed `get` left empty files under their final names](killed-get-leaves-empty-files.md)
- [A load was acknowledged on a dead holder, and a job on one that was cut off](commit-on-stale-holders.md)
- [An import stored an object that failed its store's checksum](import-stores-damaged-object.md)
- [A slow import undid a later one](import-undoes-later-import.md)
- [A repeated import joined a job that lacked the new files](import-joins-despite-new-files.md)
- [`import --delete` removed files that it should keep, and kept vanished ones](delete-misjudges-files.md)
- [`import` and `put --resume` missed a change that kept size and time](change-keeps-size-and-time.md)
- [An index from S3 looked older than its file](s3-index-older-than-its-file.md)
- [`import` saved a stalled `scp`, and looking for one failed other writers](import-misses-hidden-writers.md)
- [An older file of equal size and time could take a source's place unnoticed](swapped-file-is-missed.md)
- [An outage made an import leave old bytes in the cohort](import-gives-up-comparing.md)
- [One interrupted close failed the others of its command](interrupt-failed-joined-closes.md)
- [Hundreds of large writes used up a client's memory](many-writes-use-up-memory.md)
- [Second tries swamped a hot block's holders](second-tries-swamp-a-hot-block.md)

## S3 and Hadoop

- [A Hadoop `create` failed if its new folder was removed at once](hadoop-create-races-a-removal.md)
- [A Hadoop close succeeded though its implied folder had been removed](close-outlived-implied-folder.md)
- [A repeated S3 delete was acknowledged without a witness](repeated-delete-without-witness.md)
- [A snapshot broke S3 listings and `roost inputs`](snapshots-break-listing-and-inputs.md)
- [An abandoned S3 delete removed a newer file](abandoned-request-lands-late.md)
- [An S3 listing of a very deep path took minutes](deep-s3-listing.md)
- [An S3 put that raced a delete got 404](s3-put-gets-404.md)
- [DistCp exited 0 without a folder that it could not list](distcp-drops-a-folder.md)
- [Other tools could miss a change](other-tools-miss-changes.md)
- [`restore` of a folder that S3 had deleted brought back one file](restore-after-s3-rm-is-partial.md)
- [S3 answered 304 after a rollback](s3-not-modified.md)
- [Two kinds of S3 write ignored their conditions](s3-conditions-ignored.md)
- [Two overlapping Spark appends lost rows](two-appends-lose-rows.md)
- [With Debian's AWS CLI, the settings of `s3 env` led to Amazon](s3-env-sends-to-amazon.md)
- [A late S3 delete removed an object that had been acknowledged since](late-delete-undoes-anothers-repeat.md)
- [pyarrow and rclone failed at ordinary work](s3-refuses-ordinary-use.md)
- [Spark's appends doubled or lost rows](spark-jobs-share-pending-files.md)
- [`distcp -update` kept a changed file that ends with its own CRC32C](distcp-trusts-a-crc.md)
- [A large Hadoop write to a taken name failed with Roost's own exception](hadoop-write-error-untyped.md)
- [Two machines behind one proxy refused each other's S3 writes](s3-proxy-joins-machines.md)
- [A crowd's MD5s held up the S3 endpoint after the crowd had gone](s3-md5-crowd.md)

## Repair and draining

- [A copy that couldn't be opened was never replaced](bad-inode-never-repaired.md)
- [A drain let go of a worker that kept a block's second copy](drain-lets-late-worker-go.md)
- [A drained worker stayed a notary](drained-notary.md)
- [A file that vanished before its repair came back in part, and counted as whole](vanished-file-mended-in-part.md)
- [A group whose only live copy was a standby's was never repaired](standby-alone-not-repaired.md)
- [A joiner that lost power held up its sources' other repairs for five minutes](lost-joiner-keeps-permits.md)
- [A late worker with slow disks passed for drained](slow-disks-pass-for-drained.md)
- [A repair stayed for ever with a target that got nowhere](repair-without-progress.md)
- [A repair stayed with a target that lost large packets](repair-over-bad-link.md)
- [A repair went round between workers on which the group couldn't fit](repair-circles.md)
- [A rolling restart started a repair](restart-starts-a-repair.md)
- [A rolling restart went on past workers that nobody could reach](closed-port-on-a-quiet-cluster.md)
- [A slow reboot undid a drain](drain-undone-by-reboot.md)
- [A standby could leave though a holder had read only part of a block](partial-mend-passes-for-proof.md)
- [A standby left on the strength of the holders' file lengths](standby-leaves-on-lengths.md)
- [A stopped worker's sweeper could still write](sweeper-outlives-close.md)
- [A worker in a restart loop was never replaced](crash-loop-stops-repair.md)
- [A worker lived on after one of its loops had died](store-loops-die.md)
- [A worker that kept restarting made groups without end](flapping-piles-up-groups.md)
- [`can-stop` allowed a stop after which one failure ended all changes](can-stop-ignores-notaries.md)
- [`maintain` let a joiner stop beside a holder](maintain-ignores-joiners.md)
- [Maintenance was forgotten after `upgrade finish`](maintenance-forgotten-after-upgrade.md)
- [`fsck` overlooked blocks that a stand-in left in one rack](fsck-misses-one-rack.md)
- [Before `upgrade finish`, a commit waited for a whole maintenance](commit-waits-for-maintenance.md)
- [`can-stop` refused every worker while a group was shared out](can-stop-waits-for-shared-group.md)
- [Copies that nobody could reach counted as healthy](cut-off-copies-counted.md)
- [Damage that was met during another repair was not repaired](damage-report-ignored.md)
- [`drain` and `can-stop` let a machine go that was still needed](drain-under-writer.md)
- [`drain`, `upgrade finish` and `can-stop` counted on workers that were not there](commands-count-on-dead-workers.md)
- [A flapping holder left although the other two lacked its blocks](leaver-had-the-other-copy.md)
- [A job's output could be published with its three copies in one rack](published-in-one-rack.md)
- [One dead worker held a finished job for minutes, and failed an S3 upload](commit-waits-for-old-data.md)
- [One missing block kept its group's other files at two copies](missing-block-stops-repair.md)
- [Repair stayed on a full disk beside an empty one](replaced-disk-unused.md)
- [Retired workers still counted](retired-workers-still-count.md)
- [A refill held up purges on the sound holders](refill-held-up-purge.md)
- [A swap took blocks from three copies to two](swap-dropped-third-copy.md)
- [Stand-ins left blocks in one rack, and were replaced during their maintenance](stand-ins-in-one-rack.md)
- [The leader dismissed a restarted stand-in that had the only copy](restarted-stand-in-dismissed.md)
- [The new count of copies stalled two repairs and a drain](what-the-gate-broke.md)
- [A drain waited for a holder that was cut off, and kept a missing block to itself](drain-beside-a-cut-off-holder.md)
- [Repair stood still on busy workers](repair-stood-still.md)
- [A stand-in on a holder's machine counted as a third copy's keeper](stand-in-beside-a-holder.md)

## Failing disks

- [A bare mount point passed beside a disk that had never seen it in use](mount-point-unknown-to-the-other-disk.md)
- [A disk that hung under a reference's copy stopped its whole worker](hung-disk-never-lost.md)
- [A flipped bit in the leader's plan file failed a running job](plan-file-fails-job.md)
- [A leader whose log file hung never stepped down](leader-with-hung-disk.md)
- [A leader with a hung disk stayed in office while it fed a straggler](straggler-keeps-hung-leader.md)
- [A worker whose only disk hung counted as a good copy for ever](hung-disk-counts-as-copy.md)
- [An idle metadata node with a hung disk counted as ready](idle-metadata-disk-hung.md)
- [An unmounted disk went unnoticed, and blocks landed on its mount point](leftover-identity-hides-unmount.md)
- [Blocks landed on a bare mount point once their worker was forgotten](bare-mount-point.md)
- [Kept output was written below an unmounted disk](kept-on-bare-mount-point.md)
- [One bad disk could stop a whole worker](one-bad-disk-stops-worker.md)
- [One disk that took no new file stopped all of a worker's writes](one-disk-blocks-spent-ids.md)
- [One flipped bit in a runner's copy of a jar gave wrong output](jar-copy-unchecked.md)
- [One flipped bit on one worker ended all writes](one-bit-ends-writes.md)
- [One hung disk of two took a whole worker out](hung-disk-paralyses-worker.md)
- [One hung disk stopped a scan](hung-disk-stops-scan.md)
- [One metadata node's hung disk made reads fail](hung-follower-fails-reads.md)
- [The fault `flip-blocks` reran up to all of a scan's maps](flip-blocks-reruns.md)
- [The rack's cache waited for its owner's hung disk](cache-waits-for-hung-disk.md)
- [Two hung disks stopped every write](hung-rack-stops-writes.md)
- [Writes insisted on a rack that came and went, or on a head whose disk hung](writes-need-unreliable-workers.md)
- [All writes failed beside one slow worker and one without inodes](slow-worker-shunned-though-needed.md)
- [Each restart sent the scrubber back to its first block](scrubber-forgot-its-place.md)
- [One bad sector stopped a repair, a scrubber or a whole disk](one-bad-sector.md)
- [One bad sector kept several purged files on a disk](bad-sector-kept-purged-files.md)
- [A metadata node with a bad sector started again, and exited at the next read of it](bad-sector-restarted-meta.md)

## The network

- [A busy node served no new connection](busy-node-takes-no-connection.md)
- [A busy worker was taken for a broken path](busy-worker-judged-by-its-runner.md)
- [A client that gets the leader's pings and not its replies gives up](leader-replies-lost.md)
- [A leader that could send only heartbeats stayed in office](leader-loses-large-packets.md)
- [A leader that received no large packets stayed in office](leader-receives-no-large-packets.md)
- [A node that reads late is blamed on the MTU](late-reader-blamed-on-mtu.md)
- [A read of freed bytes waited for a worker that was cut off](read-waits-for-cut-off-fetch.md)
- [A renewal of TLS keys could stall a connection](tls-renewal-deadlock.md)
- [A worker that answered only pings was never cut off](port-shut-but-pinged.md)
- [A worker that lost large packets held writes for five minutes](worker-loses-large-packets.md)
- [One follower with a wrong MTU failed every listing](follower-loses-large-packets.md)
- [One machine's power loss hung other machines' writes for five minutes](lost-peers-hold-buffers.md)
- [A burst of calls hung a client for good](burst-hangs-client.md)
- [A rack's excuse outlasted its outage, and a large commit hid an outage](outage-verdicts.md)
- [Two partial cuts stopped all writes](cut-stopped-all-writes.md)
- [A collection on a starved core passed for a death](collection-passed-for-death.md)
- [Crowds could take the connections that nodes and the admin need](crowds-take-nodes-connections.md)
- [A job took a full link for a cut](full-link-taken-for-cut.md)
- [A slow handshake passed for a hung disk](handshake-taken-for-hung-disk.md)
- [One cut cost a call one time-out after another](one-cut-many-timeouts.md)
- [A leader whose replies were lost held calls for 19 s](trial-paid-each-round-trip.md)

## Metadata nodes

- [A large commit made the leader step down](large-commit-deposes-leader.md)
- [A large upload after many scans stopped all metadata nodes](large-upload-after-many-scans.md)
- [A metadata follower that got no entries passed for caught up](starved-follower-counts.md)
- [A metadata node applied log entries of a newer format](newer-entries-applied.md)
- [A metadata node with a damaged table stayed ready](damaged-database.md)
- [A metadata node without room for a snapshot was sent one for ever](snapshot-never-fits.md)
- [A moved metadata node was not found after a full stop](moved-metadata-nodes.md)
- [A stalled election could lead in a term that it had not won](stalled-election-leads.md)
- [A stop just after a failed entry never ended](stop-after-a-failed-entry-hangs.md)
- [A vote during an append lost an acknowledged change](vote-during-append.md)
- [At a full start, the node with the best log exited and said to empty its folder](full-start-kills-best-log.md)
- [Follow-ups ran every leader out of memory](follow-ups-fill-the-leader.md)
- [Four nodes proved that nothing was missing, and lacked a saved file](cold-start-trusts-dismissed-notaries.md)
- [Installing a snapshot on a busy disk cost the leader its term](snapshot-costs-a-term.md)
- [Listing a deep tree ended the metadata nodes](deep-tree-kills-nodes.md)
- [Old and new metadata nodes stored different reports](members-disagreed-on-a-report.md)
- [One bit in the leader's MANIFEST kept every emptied node from catching up](damaged-manifest-stops-refill.md)
- [One deep S3 delete stopped all service for minutes](deep-s3-delete-stalls-metadata.md)
- [One failed write left a hidden hole in a node's Raft log](failed-log-write-forgotten.md)
- [One job's results exhausted each leader in turn](results-fill-the-leader.md)
- [One legal commit ended every metadata node, at each start](one-commit-poisons-log.md)
- [One metadata node with old keys stopped the service](outdated-node-stops-cluster.md)
- [One slow disk kept five metadata nodes from electing a leader](slow-disk-stops-restart.md)
- [Replacing all five metadata nodes stranded the workers](replace-all-five.md)
- [Two emptied metadata nodes took minutes to catch up](slow-catch-up.md)
- [Two replacements of an empty file stopped all metadata nodes](two-markers-stop-metadata.md)
- [Idle clients locked out the admin](idle-clients-lock-out-admin.md)
- [Long listings stalled all other requests](long-listings-take-all-cores.md)
- [An idle client's first call waited for a leader that had long been dead](idle-client-waits-for-a-dead-leader.md)
- [A new leader sent its callers to other members while it waited for reports](listening-leader-sent-callers-away.md)
- [Hundreds of long listings failed, and slow ones filled a node's heap](long-listings-fail-or-fill-the-heap.md)
- [All reads fled to a new leader](reads-flee-to-a-new-leader.md)
- [The leader hid its background work's refusals](refused-chores-were-hidden.md)
- [Calls that waited in line failed at short failovers](waiting-calls-failed-at-failovers.md)

## Recoveries and restores

- [A deposed leader could make the next one see a loss that never was](deposed-leader-tells-later-index.md)
- [A drain let the only holders go before the resume, in two more ways](held-drain-ends-early.md)
- [A drain that waited for a resume ended when its worker rebooted](held-drain-ends-at-a-restart.md)
- [A failover just after a lossy recovery left jobs retrying for ever](failover-spares-lost-jobs.md)
- [A former holder kept purged bytes for 30 minutes after a resume](former-holder-slept-through-resume.md)
- [A full start on folders that lacked only the last seconds freed those files' bytes](last-second-passes-unnoticed.md)
- [A leader that died early hid lost changes from the next](loss-hidden-by-a-brief-leader.md)
- [A node that returned after a recovery discarded its changes](recovery-discards-a-history.md)
- [A recovery had to be ordered twice](second-recover-needed.md)
- [A recovery that was cut short blocked a later full start](cut-recovery-is-a-rival.md)
- [A recovery that was cut short blocked a later one](cut-recovery-blocks-the-next.md)
- [A refused recovery sent the operator straight to giving a history up](cut-recovery-blocks-recover.md)
- [A restore gave groups to stale copies, and destroyed newer files](restore-prefers-stale-copies.md)
- [A restored backup let a withdrawn analyst back in](restore-undoes-withdrawals.md)
- [A restored backup served revoked shares](backup-reopens-shares.md)
- [A restored backup undid revocations, and refused their repeat](restore-undoes-revocations.md)
- [A retired worker held up `meta resume`](retired-worker-blocks-resume.md)
- [A save that came just after an election had no witness](early-save-had-no-witness.md)
- [A slow recovery exited 5, and took effect all the same](slow-recovery-exits-5.md)
- [A slow start passed for lost changes, and purged bytes stayed](slow-start-holds-deletion.md)
- [A start that a power cut ended counted as a rival history](cut-start-counts-as-history.md)
- [A worker deleted a block's second copy before the resume](second-copy-deleted-before-resume.md)
- [A worker that missed `meta resume --anyway` deleted the only copies of saved files](late-worker-frees-moved-group.md)
- [After a recovery, a close and a job succeeded with bytes that were on no machine](recovered-work-without-bytes.md)
- [After a recovery, one new write made `meta resume` free saved files](resume-frees-moved-files.md)
- [After a recovery, one write purged the whole trash for nothing](recovery-empties-trash.md)
- [After a restore, `fsck` named sound files and passed lost ones](fsck-wrong-after-restore.md)
- [After a restore, `fsck` passed a small file that had been freed](fsck-passes-small-freed-file.md)
- [After a restore, a jar could find what it kept of files that were closed to it](kept-output-outlasts-restore.md)
- [After lost changes, a drain let go of the only copies](drain-before-resume.md)
- [After lost changes, workers freed the only bytes of the lost files](lost-changes-free-bytes.md)
- [An abandoned recovery wiped out a later one](abandoned-recovery-wins.md)
- [Another history outgrew a loss](loss-outgrown.md)
- [Changes were acknowledged with no witness](change-without-witness.md)
- [Hung disks made the metadata leader run out of open files](witness-calls-pile-up.md)
- [`meta resume --anyway` freed files that were saved while it ran](resume-drops-new-files.md)
- [Two histories shared a term, and a node answered from the lost one](same-term-two-histories.md)
- [Two kinds of revocation still did not outlast a restore](restore-reopens-more-shares.md)
- [Workers that missed a resume deleted two of a file's three copies](late-worker-frees-second-copy.md)
- [Workers without inodes witnessed nothing](no-inodes-no-witness.md)
- [After a restore, a revoked analyst read her open file to its end](restore-reopens-reads.md)
- [A restore revived a rotated credential, and a recovery a revoked share](restore-revives-rotation.md)
- [After a restore, a purge could not be repeated](purge-not-repeatable.md)
- [A restore brought back a maintenance that had ended](restore-revives-maintenance.md)
- [Lost changes went unnoticed while their witnesses were away](absent-witnesses.md)

## Purges and the trash

- [A command that was retried after a long pause ran twice](purge-runs-twice.md)
- [A guest's purge took another's file out of the host's snapshots](guests-purge-reaches-others-frozen-files.md)
- [A job that named many paths held back every purge](many-paths-hold-all-purges.md)
- [A kept shuffle stayed after all its input was purged](emptied-inventory-stays.md)
- [A late submission could make a purged output again](late-job-remakes-output.md)
- [A long purge destroyed a file that was saved after it began](purge-took-a-later-file.md)
- [A move out of a running job's input held back every purge](move-out-of-input-holds-all.md)
- [A purge failed if it found one removal twice](purge-finds-removal-twice.md)
- [A purge in several rounds left a file in a snapshot](long-purge-misses-snapshot.md)
- [A purge left unfinished uploads to its path](purge-leaves-uploads.md)
- [A purge named the snapshots that another had changed](purge-names-others-snapshots.md)
- [A purge of a moved folder missed what had been removed from a purged one inside it](purge-loses-lineage.md)
- [A purged file stayed on the disks while others wrote to its block](purged-bytes-stay.md)
- [A purged file's earlier name stayed for 14 days](moved-name-outlives-purge.md)
- [A purged file's name stayed in the record of changes](purged-name-stays-in-feed.md)
- [A purged file's notices and keys stayed in `kept/`](purged-text-stays.md)
- [A repeated write left a copy that outlived the file's purge](stray-copies-outlive-purge.md)
- [A replaced empty file escaped purges, and changed hands](replaced-empty-files.md)
- [An import brought a purged file back at the path that it was moved from](import-undoes-purge-after-move.md)
- [An unrelated job kept purged bytes](purge-held-by-other-job.md)
- [Purged bytes stayed for as long as a repair took](purge-waits-for-repair.md)
- [`restore` chose a removal that `trash` did not list](restore-takes-unlisted-removal.md)
- [`rm --purge` exited 0, and the file lived on](purge-misses.md)
- [The marks of past paths stalled the log, and held back files that were never purged](past-marks-stall-the-log.md)
- [The next import brought a purged file back](import-undoes-purge.md)
- [What a failed move had written escaped a purge](failed-move-escapes-purge.md)
- [An import could follow the purge of a large folder before its marks](large-purge-marks-late.md)
- [`restore` brought back an older removal, or only some keys](restore-takes-older-removal.md)
- [`restore` brought back an older version in a large trash](restore-behind-many-removals.md)

## Rights, quotas and confinement

- [A file that was moved out of a share stayed readable](moved-file-stays-readable.md)
- [A fit's temporary files counted in quotas](quota-fails-fit-that-fits.md)
- [A folder from `chown` kept its host in a drop folder](given-folder-keeps-its-host.md)
- [A folder that a guest moved in kept its writers](moved-in-folder-keeps-writers.md)
- [A folder's quota went with its last S3 object](quota-goes-with-last-object.md)
- [A guest got others' files from a folder's past](new-host-gets-others-past.md)
- [A guest kept her subfolder after she left the group](guest-outlasts-her-group.md)
- [A guest's job failed for a file that it did not read](guests-job-fails.md)
- [A jar could read what it had kept of files that were closed since](jar-reads-kept-after-revocation.md)
- [A job kept high priority after its owner left the group](high-priority-outlasts-group.md)
- [A move to the top gave a folder to a former guest](move-to-top-gives-folder-away.md)
- [A node refused an analyst after her readmission](readmitted-analyst-refused.md)
- [A node that was behind showed its page to a withdrawn analyst](page-misses-withdrawal.md)
- [A reader paid for a snapshot that he could not delete](reader-billed-for-what-he-cannot-free.md)
- [A reader's snapshot filled the owner's quota](readers-snapshot-fills-quota.md)
- [A removed file went to whoever got its folder](removed-file-goes-with-folder.md)
- [A revocation left snapshots of a removed folder open](revocation-missed-removed-source.md)
- [A scan used side files that its owner could not read](summary-skips-side-file-rights.md)
- [A snapshot's reader could not be revoked once its source was restored](restored-source-keeps-readers.md)
- [A task's credential outlived its job, and acted for any job](task-credential-outlived-its-job.md)
- [A withdrawal ended shares for good](withdrawal-ends-her-shares.md)
- [A withdrawn analyst was served through a relay](relay-serves-withdrawn.md)
- [An import ran on after its owner had lost the right to write](import-outlasts-revocation.md)
- [An owner was refused if her folder had many siblings](owner-among-many-siblings.md)
- [Any guest's share kept another's file open](guests-share-keeps-files-open.md)
- [One analyst's code could change another's scan](analysts-shared-runners-and-kept-output.md)
- [Ordinary commands got past quotas](quotas-passed.md)
- [Runners could write in each other's folders](runners-wrote-in-each-others-folders.md)
- [Runners' own temporary folders broke three things](private-temporary-folders.md)
- [Shares did not reach the snapshots of a removed source](snapshot-outlives-revocation.md)
- [The page named a snapshot's private source](page-names-private-source.md)
- [The writer who made a subfolder could read and purge others' files in it](first-writer-reads-the-others.md)
- [What an ended job left in `/tmp` stayed while its analyst ran another](ended-jobs-temporary-files.md)
- [With the shipped services, a job could read the metadata](jobs-read-the-metadata.md)
- [A disk that a worker had given up was open to every job](lost-disk-open-to-jobs.md)
- [The mount served a file to `sendfile` after a revocation](mount-sendfile-outlasts-revocation.md)
- [A stalled worker failed a scan that fits its quota twice over](fragments-fail-a-job-for-quota.md)
- [A job read a lost disk that was mounted while it ran](lost-disk-opens-when-mounted.md)
- [A reader that kept retrying kept a revoked file's pages](retrying-reader-keeps-pages.md)
- [A hung share on the workers failed jobs that never used it](hung-share-stops-runners.md)
- [`roost quota` left out an owner who had only unfinished uploads](quota-omitted-uploaders.md)

## The audit trail

- [A metadata node's stop lost its last reads from the audit trail](audit-loses-last-reads.md)
- [A refused S3 upload in parts was not in the audit trail](refused-upload-unrecorded.md)
- [A restored folder's trail showed nobody else](audit-hides-reads-after-restore.md)
- [An analyst's `meta resume` left no entry in the audit trail](refused-resume-unrecorded.md)
- [`hadoop fs -ls FILE` was audited as a read](hadoop-status-audited-as-read.md)
- [Reads of side files and through snapshots escaped the owner's trail](side-file-read-unrecorded.md)
- [Refused admin commands and cancellations were not audited](audit-misses-refused-commands.md)
- [The audit trail lacked drains, upgrades, recoveries and early purges](audit-misses-operators.md)
- [The audit trail reported reads that had not happened](audit-claims-unread-files.md)
- [The trail had writes, purges and jobs that nobody did](audit-records-what-nobody-did.md)
- [Tries with a withdrawn or replaced credential left no trace](ended-credentials-unaudited.md)
- [Closes at the same time were missing from the audit trail](joint-closes-not-audited.md)
- [An audit trail that was behind failed reads, and denied changes that had been made](lagging-trail-failed-calls.md)

## Upgrades, status and the manual

- [`/health` was 200 with no live worker](health-while-restarting.md)
- [After an upgrade from format 1, the metadata nodes disagreed and saved files vanished](upgrade-splits-members.md)
- [After an upgrade, any analyst could purge the whole cohort](purge-without-owner.md)
- [After an upgrade, the first writer of a common folder could read all of it](first-writer-reads-a-common-folder.md)
- [After the upgrade, a purge of a moved folder left the old release's removals](purge-missed-old-trash.md)
- [Before `upgrade finish`, a guest could still purge and share others' files](early-rights-compare-refusals.md)
- [`status` and `fsck` passed a cluster that was not well](status-and-fsck-too-kind.md)
- [The archive's manual had dead links](archive-has-dead-links.md)
- [The manual contradicted itself in 17 places](pages-that-disagreed.md)
- [The released command still got wrong answers from an upgraded cluster](old-command-wrong-answers.md)
- [The released command's scans failed on upgraded workers](older-command-scans-refused.md)
- [Three limits were lower than the manual's](limits-at-their-edges.md)
- [Workers of an earlier release dropped a job's options](old-workers-drop-options.md)
- [`maintain` let three metadata nodes stop](maintain-ignores-metadata-nodes.md)
- [On shared machines, a roll ended another's maintenance, and could not go back](roll-on-shared-machines.md)
- [`upgrade finish` took away a share](finish-revokes-a-later-share.md)
- [A first night that died raised no alert](first-night-dies-without-alert.md)
- [After an outage, a night told old loci as new](night-skips-an-earlier-night.md)
- [A roll stopped two metadata nodes at once](roll-takes-a-slow-node-for-restarted.md)

## Analysts' tools

- [`each --stdout` saved a cut file](each-cuts-stdout.md)
- [A listing through the mount ended early, without an error](mount-listing-ends-early.md)
- [`--against` called a new locus `kept`](hit-in-the-wrong-locus.md)
- [A night succeeded on part of the cohort, and nobody was told](night-without-its-files.md)
- [`each --stdout` saved cut files beside a full disk](each-stdout-on-a-full-disk.md)
- [An import reported too few replaced and removed files](import-counts-too-few.md)
- [Tiny batches of different kits made gene hits](pooled-kits-make-gene-hits.md)
- [`each` killed a compressor, and saved its cut file](each-saves-what-it-killed.md)
- [`each` saved cut files from a disk that was or had been full](each-misses-a-full-disk.md)
- [A run's shell depended on its input's size, and references looked empty](each-folder-depends-on-size.md)
- [Four smaller ways in which `each` lost or misread something](each-small-holes.md)
- [A paused worker failed a job of `each`](each-blames-a-pause.md)
- [`roost genotypes` wrote withdrawn people, and doubled or merged others](genotypes-mistakes-people.md)
- [`roost genotypes` changed men's ploidy](genotypes-changes-ploidy.md)
- [PLINK crashed on the VCF of `roost genotypes`](plink-crashes-on-written-vcf.md)
- [`each` saved the file of a process that was killed, or had detached itself](each-misses-orphans.md)
- [`each --resume` kept the runs of a program's old version](resume-misses-joined-paths.md)
- [A killed `roost mount` sometimes left a dead mount](killed-mount-stays.md)
- [`each` failed a run whose script had ended a slow helper](each-blames-a-slow-helper.md)
- [`each` saved the cut file of an orphan that crashed, or that an outsider stopped](each-saves-stopped-orphan.md)
- [`each` called a disk full because of what passed through a pipe](each-sees-full-disk-in-a-pipe.md)
- [A crowd of listings killed the mount](mount-dies-of-listings.md)
- [Ending an old mount command removed the new mount](old-mount-removes-new-one.md)
- [The search for programs failed sound jobs of `each`, and missed programs](search-for-programs.md)
