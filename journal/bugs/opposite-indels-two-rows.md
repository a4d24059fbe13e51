# An indel got two rows, each with some of the samples

Found by an independent tester (a model).

**How it showed.** Two batches with provisional REF alleles had an indel opposite ways round, as a `.bed` and PLINK's default BGEN always do.

**Cause.** Turned round, an insertion is a sound deletion, and the two may share an rsID.

**Fix.** `Joining` takes them for one variant if they share an ID, and one's REF is as common as the other's ALT, to within 0.05 and three standard errors, and at most 0.2. Two variants would then leave the reference allele almost no carriers. The rarer allele becomes ALT. Others stay apart, with a count and a warning.

**Still open.** An indel that a batch has not left-aligned keeps a row of its own. `100 CA>C` and `105 AA>A` are one deletion only if the bases between are all A, which no file says. For the same two records, `bcftools norm` gives one variant if the reference has `CAAAAAA` there, and two if it has `CAGAAAA`. An equal rsID would be a sign, but the two positions may go to different reducers, and refusing would stop most arrays. The specification also defines a variant without left-aligning, so two rows are what it asks for. A join would need every indel to leave a trace at each position that it could move to, and was not built.
A record does show that it could move left: its alleles end with the same base. The summary now counts those that some batch lacks, and names the remedy. That is a warning, and no fix.

**Test.** `PlinkBatchesTest`; `UnsoundCohortsTest` has the open case. **Cost.** Those records are decoded twice.
