# Who is who, with and without a table

**Problem.** A scan takes its table for the truth about people. `roost genotypes` has none, and made one by a rule of its own: one IID, one person. A tester (a model) showed that it wrote withdrawn people, wrote everyone twice, made one person of two, and refused a `.fam` beside its own VCF. In a scan, `P22_out` in a list of withdrawals only warned.

## People from the files alone

| Option | Verdict |
|---|---|
| Ask for the scan's table | Exact, but it is a new option, and the command would drop whoever the table lacks |
| PLINK's rule: FID and IID together | It doubles everyone whose array has a family for FID and whose imputed file has a plate or 0 |
| Write a table, and let the scan's matcher find each column in it | That was the old design. No one FID for a row fits both `F1_P1` and `P1_P1` |
| Decide what the names prove, ask the data about the rest, and refuse what is left | Chosen |

`Families` says where FIDs tell people apart, and `People` gives each column its row. Lists, sexes, overlaps and batches then go through the scan's own code.

Two clinics that number people from 1 have the very names of one batch whose files differ in their FIDs. Only the variants differ: one person can't have a variant twice, since the scan refuses that. So `Meetings` notes in the counting stage whether a variant has both. If none has, the job is refused.

A few namesakes are not split so. A control or a repeated sample on two plates would become two people, and a withdrawal under one plate's FID would leave the other. They stay one person, and are refused unless a list removes them. The tenth that divides the two cases is the scan's own.

A whole batch that is in the input twice, under other FIDs and at the same variants, is written under both names, as PLINK would. That is how kinship finds repeated samples.

## Lists that part namesakes

A plate that was run again has the names of a second clinic, and one person on two plates has those of `OSL_42` and `BER_42`. Three rules on names each wrote a withdrawn person or refused a sound list. The calls tell the cases apart, so `Likeness` compares them in the counting stage, and only if a list parts some namesakes.

| Option | Verdict |
|---|---|
| Refuse every list that parts namesakes | Safe, but two clinics that number from 1 could withdraw nobody |
| Compare each parted pair alone | A small region says too little of one pair, and strangers who share both haplotypes look alike |
| **Compare all namesakes of two files together** | An IID names a person across two files or it doesn't. Ten pairs at five variants settle it |

By arithmetic, where either of two strangers has the rarer allele they differ at least twice as often as they agree, and siblings 1.3 times. A group must differ at four more calls than it agrees at. Anything less is refused, so too few variants cost a refusal. Only common variants count, since [errors outnumber a rare one's carriers](bugs/genotypes-writes-withdrawn-at-rare-variants.md).

**A wrong guess** was that the calls can replace the older refusals too. A tester's script then wrote a withdrawn person, since her second sample had other calls, as after a mix-up. So a `--remove` of one of a few namesakes stays refused.

**What is left.** One file that holds both clinics with like numbers and a repeated plate passes for strangers, and so does one in which over a tenth of the samples were run three times.

**A `--keep` with FIDs, for files without.** Nothing shows whose `P1` the files hold. Refusing every such list would refuse any `.fam`. A FID can name a clinic only if it is large, or if there are so many that IIDs repeat, so those two are refused.

## Lines that name nobody

The old rule cut a word before a date or five letters. Any such rule fails, since `P22_out` and the replicate `P22_dup` have one form. What differs is that a genotype file has the replicate. So `Lookalikes` collects every word that holds a known id, is part of one, or spells it otherwise, and the verdict waits for the files' headers. All commands pass that point, in `SampleLists`.

Removing the likely person was weighed and rejected: `P22_dup` would then remove P22, and in `--keep` a guess adds people.

**Cost.** A list that still names a replicate that has left both the table and the files is now refused, until the line is taken out. The refusal comes after the maps, whose output is kept.

**Checked.** `CohortSpellingsTest` scans what `roost genotypes` wrote, in both formats, and demands the rows of the plain cohort. Spellings that need the table may be refused, and the others may not. It passed 60 seeds.

## Ploidy in a `.pgen`

PLINK knows only sexes and contigs, and refuses a split contig. The scan judges each variant at the edges of X by itself. `CopiesOfX` therefore picks the two ends that most variants agree with. `XY` in the middle of X can't be kept without sorting the output again, so it is counted in a warning. For this, the counting stage now decodes X. `CohortPloidyTest` demands the same MAC from a scan of either format.
