# A model corrected too much, or nothing

Found by an independent tester (a model).

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `set-contig-loses-its-hit` | A set on `NC_000001.11` was adjusted for its own effect: P = 4e-7 for 2e-19 | Only the variants' contigs were checked | The sets' are too |
| `repeated-iid-loses-the-model` | Two rows without genotypes shared an IID, and all 2,400 known samples counted as new | Any repeat in the table made filler FIDs count for everyone | Only the sample's own IID matters, unless IIDs are numbered within families |
| `old-pedigree-model-corrects-nothing` | A stored model of siblings 3, 4 and 5 left null χ² at 1.34 | It hashed the IID alone, and these share a fold | `OldFolds` computes such a model's folds again, and refuses it if relatives share them far more often than by chance |

The tester's lead on alternate loci was right too: `chr6_GL000251v2_alt` took predictions that include chromosome 6. It now takes that chromosome's own.
A name without the chromosome, such as `GL000251.2`, is [refused](alternate-locus-without-its-chromosome.md).

**Tests.** In `ModelNamesTest`: `refusesASetOnAFittedContigUnderAnotherName`, `rowsWithoutGenotypesThatShareAnIidLeaveTheModelItsSamples`, `refusesAnOldModelWhoseFoldsKeptFamiliesTogether` and `anAlternateLocusTakesItsChromosomesPredictions`.
