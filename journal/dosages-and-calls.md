# Telling stale dosages from poor ones

**Problem.** Tools change GT and leave DS, HDS and GP as they were. After `bcftools +fixploidy`, a null variant had P = 5e-20 for 0.60. After `norm -m+` and `-m-`, a hit had 0.043 for 9e-12. The old check looked only for a majority of opposite homozygous calls. Poorly imputed files also have calls far from their dosages, and must be read.

**Ploidy** needs no statistics where HDS or GP is there: one sample whose list fits the other ploidy is an error. The fast path reads only one field, so it counts the commas of 64 samples in one vector pass, and looks at each only if they differ from the first's. Its cost was not measured.

**Values.** These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Refuse a call that lies more than 0.9 from its dosage | At R2 near 0 and a frequency of 0.47, Minimac gives everyone `0|0` and 0.94 |
| Refuse a low correlation of calls and dosages | A rare, poorly imputed variant has none, and halved men keep a high one |
| Compare the squared differences with 2pq less the dosages' variance | With 30 samples, the noise in that variance hides a wrong ALT |
| Count only dosages that are sure of another genotype | Chosen |

A dosage within 0.1 of a whole number is sure of it. `DosageCheck` counts the other calls among those, and refuses when both of these hold:

- The dosage doesn't even halve that call's share. So 2% of corrected calls in a large cohort pass.
- The count exceeds 3 + 2A + 5√A, where A is how many the dosages themselves predict, and Chernoff's bound puts its chance under 1e-11. Best guesses never clash at 0 or 2; the allowance is for GT that is the truth, or a draw.

A dosage of 1 is weaker evidence, since it may be two haplotypes of a half each, or a flat GP. It counts only if a third of the samples are sure of 0 or 2, and a quarter of the vague samples is added to A. There, `0/0` counts only beside a clash at 0 or 2, or where nobody is called as a carrier.

**Measured.** `DosagesAndCallsTest` draws haplotypes from beta distributions, with frequencies from 0.0005, R2 from 0.001, and 8 to 1,500 samples, and calls them in three ways. In 25 rounds, none of 334,000 records was refused, as VCF or as BCF. No real imputation program was run.

**What failed.** The rule as specified refused PLINK 2's own `vcf-dosage=HDS-force`, which writes a man near a half as `0/1:1.03:0.515`. That form, with DS twice the one HDS, is now read. Its BCF with `vcf-dosage=GP` stays refused, since v2.00a3.5 writes men's two values there in reverse. The first ploidy check missed a haploid HDS padded as `0,.` on the fast path alone, so commas before a dot aren't counted. With DS alone, one record with 10% men, a frequency of 0.1 and R2 of 0.97 passes: the women's doubt hides 20 halved men. At 0.995 it is refused. A tighter allowance would refuse men written as diploid whose dosages tie at 1, so it was kept. One well-imputed record is enough to refuse a file.

**A tester's finds.** A model then ran bcftools on such files, and found three faults.

| Find | Cause | Change |
|---|---|---|
| Plain `bcftools merge` was refused as `+fixploidy`, though the release read it | At `A>G,T`, one batch's three GP values, padded with dots or not, are as many as a haploid's | A GP that is as long as a diploid one of fewer ALTs shows no ploidy. Counting the dots would not do, since with `Number=3` there are none |
| One sound record in 20,600 was refused | Dosages of 0.002 were written as 0.00, so they predicted no carrier, and the drawn GT had some. Our own test gave drawn calls four decimals, which hid it. The bound of 2.7e-7 a record was also too weak for 10^8 records | Each sure dosage adds half a step of the record's rounding to A, and Chernoff's bound must hold too. `0/0` beside a dosage of 1 is also judged by itself, since rounding doesn't explain it |
| After `merge` and `norm -m-` with `Number=1`, a null ALT had P = 7e-13 at an R2 of 0.5 to 0.8 | Half of each record's dosages are right, so they do halve the wrong call's share | A record with clashes is compared with the last such. It is refused if their dosages are the same, 40 samples are above 0.9, and none of those is a carrier in both |

A rule within one record was weighed for the third: many `0/0` above one copy, and far fewer calls than the dosages predict. It was not built, since `+setGT` and `+missing2ref` give that picture beside sound dosages. Equal dosages alone prove nothing either, since two ALTs can lie on the same haplotypes. After these changes, eight rounds of the test above, now with two or three decimals for drawn calls too, refused none of 107,000 records. The chance of 1e-11 is a bound on paper, for calls drawn from calibrated dosages.

**Limits.** Two rare ALTs that share a DS can pass. A pair that is cut between two maps is now [compared in the reducers](admitted-input-faults.md). The checks for opposite and for halved dosages keep their bounds. By arithmetic, the first can refuse drawn calls of a common, unimputable variant in a file of under about 100 samples.
