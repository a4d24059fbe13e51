# One rule for provisional indels

**Problem.** Turned round, `C>CA` is the sound deletion `CA>C`. The two may share an rsID, or an ID that sorts their alleles. Four separate patches guessed which one a provisional record was, and each broke another case. A sweep by an independent tester (a model) had 46 wrong cases in 1,596, made with PLINK's own files.

**The rule.** The reference carries the deletion's longer allele and the insertion's shorter one. So the longer allele is commoner in the deletion's record, by exactly the reference's frequency, however PLINK has ordered the alleles. `IndelJoin` goes by that gap.

| Gap in the longer allele's frequency | The records are |
|---|---|
| Within 0.05 and chance | One variant |
| Far: over 0.5, plus four standard errors. Beside a batch that knows REF, only on the possible side | Two. The provisional record that is far from the rest is left out, and counted |
| In between | What the input presents them as. They are one if they match a batch that knows REF, are written alike, or share an ID that a set or `--condition` lists. Otherwise each has its row |

Two records of one batch have the same samples, so there any gap tells which is which. IDs come first where they do tell: another ID of the same kind is another variant, and `1:5000:CA:C` can only be the deletion.

**Where "far" starts.** These are the shares of common indels that would lose a batch. They come from a million Balding-Nichols draws for two large batches, with a minor frequency of 1% or more.

| Far from | Fst 0.01 | Fst 0.15, as between continents |
|---|---|---|
| 0.15, either side | 0.8% | 38% |
| 0.35, either side | 0 | 10% |
| 0.35, one side | 0 | 4.9% |
| 0.5, one side (chosen beside a known REF) | 0 | 1.3% |
| 0.5, either side (chosen otherwise) | 0 | 2.6% |

Leaving out a far record departs from the specification, which joins a provisional indel with a match that has its ID. That is worth it only where two variants are the likelier reading, and a gap over 0.5 is what any two have if most people carry the reference. The sweep had 30 wrong cases with 0.35 everywhere, and 32 with 0.35 only beside a known REF. It has 38 with 0.5. The difference was not worth a twentieth of a mixed cohort's indels.

Joining opposite records in the middle band for every scan would be simpler, but would pool pairs that now have two right rows. It was not built.

## What no reader can tell

PLINK 1.9's `--make-bed` wrote the same `.bed` and `.bim`, byte for byte, from both inputs of each line.

| One input | The other |
|---|---|
| The deletion `rs1 CA>C` at 0.1 | The insertion `rs1 C>CA` at 0.9 |
| The deletion at 0.003, named by `--set-missing-var-ids @:#:$1:$2` | The insertion `1:5000:C:CA` at 0.997 |

Beside a VCF with the insertion `rs1` at 0.7, the first line is either another variant or another population. All 38 cases that are left are of this kind: each batch lists only one of a repeat's two indels, and the reference is a minority. In 14 of them nearly nobody has the reference, so both records test the same thing.

For the second line, a set that lists `1:5000:CA:C` should take the one and not the other. It takes both, since otherwise every rare deletion of a file with such IDs would leave its gene. Other IDs in the file could hint at how they were made, but that flag names only the records without an ID, so one file may have both kinds.

`PlinkBatchesTest` and `NamesOfVariantsTest` each show one line as a known bug.
