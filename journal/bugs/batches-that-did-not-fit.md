# Other builds, other strands and one-person VCFs passed

Found by the project's own review.

**How it showed.** Batches on two builds without `##contig` lengths, and a batch on the other strand without `PR`, gave each SNP two rows. With `--region`, a half-flipped array had its A/T SNPs joined the wrong way round. One-person VCFs passed if over a tenth of their calls were `0/0`.

**Cause.** Each check had one kind of evidence: headers, provisional records near the region, or the whole cohort's share of `0/0`.

**Fix.** Reducers collect `BatchEvidence`. `Builds` compares the places of rsIDs, and `Strands` also compares records without `PR`. A region needs nine in ten neighbours to agree, which narrows that gap and does not close it. `LoneSamples` refuses one-person batches if most have a list of sites of their own, they lack a fifth of the sites, and over 60% of their calls are carriers. The share alone would refuse people typed on two arrays. A merged file is refused if most calls are missing and two thirds of the rest are carriers. [The design](../unsound-cohorts.md) explains the choices, and what no reader could tell.

One-person files with 40% or more of `0/0` still pass. They are like arrays whose failed calls were dropped. The thresholds come from reasoning, and were not fitted to real arrays.

**Test.** `UnsoundCohortsTest`, `PlinkBatchesTest`. **Cost.** A count for each record in the reducers, which was not timed.
