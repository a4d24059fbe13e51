# `--model` took `GL000251.2` for chromosome X

Found by an independent tester (a model).

**How it showed.** That contig is another copy of part of chromosome 6. It got the predictions from all chromosomes, which hold its own variants' effects.

**Cause.** Only UCSC's names say the chromosome.

**Fix.** `Predictions` refuses the GenBank and Ensembl names of the human alternate loci and patches, and says how to rename them. Unplaced scaffolds and decoys keep the last row. The ranges were compared with the lists in `dpryan79/ChromosomeMappings`, which lack the patches from `KZ` on. Finding each one's chromosome would need a table of some 700 names.

**Test.** `ModelNamesTest.refusesAnAlternateLocusWhoseNameHidesItsChromosome`, seen failing. **Cost.** A patch of X must be renamed too.
