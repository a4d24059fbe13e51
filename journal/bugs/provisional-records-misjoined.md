# Provisional indels and MNPs were joined wrongly, or not at all

Found by an independent tester (a model), with PLINK's own files.

| How it showed | Cause | Fix |
|---|---|---|
| A VCF had `C>CA`, and a default BGEN both `C>CA` and `CA>C`. The insertion's row had a frequency of 0.52 for 0.10 | A batch with both directions was taken as written, though such a BGEN has turned both | `IndelPairs` turns such a pair if its ALT frequencies add up to over 1, which true ones can't |
| A gene scan was refused for an `AC>GT` or `*` that two batches had opposite ways round, or an indel at 0.4 and 0.6 | Only SNPs and indels of like frequency were joined, so two rows had one ID | `Joining` joins whatever is no indel by a shared ID. An indel whose ID spells a deletion may differ by up to 0.5 |

**What failed.** A second tester (a model) got wrong rows from my first version. It added up frequencies over different called samples, which can exceed 1; now only samples that both records call count. And it allowed the gap of 0.5 for `C:CA` too, which a repeat's two indels share if IDs sort their alleles. So such records at 0.4 and 0.6 stay apart, and a set that lists their ID is still refused.

**What no reader can tell.** A `.bed` has `CA>C` with the ID `1:5000:C:CA` and 12 carriers, and a set lists `1:5000:CA:C`. In the tester's file that was an insertion at 0.997, which the set should not take. But a rare deletion whose ID sorts its alleles, as `--set-all-var-ids @:#:$1:$2` does, has the same bytes, and is the likelier. So the set takes it.

**Tests.** The last four of `PlinkBatchesTest`. **Cost.** Those records are decoded twice.

**Left open then.** At `6f73c380`, a tester's sweep of 1,596 cases has 46 with a wrong frequency, where the release has 55. Those that were read pool an insertion and a deletion that share an ID. Three are new, all with frequencies of a half. See [the later fix](insertion-pooled-with-deletion.md).
