# Withdrawn people stayed in the scan if their lines had a date

Found by an independent tester (a model): `remove-list-with-dates-on-some-lines`.

**How it showed.** Five lines of a `--remove` list had an IID, and seven an IID and a date. Those seven stayed in the scan, with exit 0 and a warning that they were not in the table.

**Cause.** Two cells were a FID and an IID. A line that matched nobody that way was doubted only if no other line had matched. Each earlier fix had added a rule for one shape of list.

**Fix.** A date is no IID, so such a line now lists its first cell. For all other shapes there is one rule, in `Mentions`: whatever text was not used as a line's ids is searched for the table's samples, and a sample that is found there and has no line of its own refuses the list. That replaced three rules for several ids on a line.

**What is not searched.** The parents in a pedigree, a FID that the table confirms, numbers of up to three digits after the ids, and the other columns of a headed line that has found its sample. Each would refuse ordinary lists where IIDs are small numbers.

**What lost.** Removing whoever is mentioned. A note such as "twin of P12" would then remove P12, or add her to `--keep`.

**Tests.** `ListedSamplesTest`.

**A second find.** `1000008-withdrawn` and `1000008_2024-03-01` still passed as unknown ids. A word is now also cut before a dash or underscore that a date or five letters follow. Cutting at every dash would refuse lists with replicates that the table lacks, such as `P22-2` and `P22_dup`, so a shorter note got only the warning. [That rule has since been replaced](short-note-keeps-withdrawn-person.md).

A spreadsheet's `1,000,008` passed too, and is now searched for without its separators.
