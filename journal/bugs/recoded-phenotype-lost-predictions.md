# A disease lost its predictions when a stray row hid its coding

Found by reading the table's code, while `--condition` was added.

**How it showed.** A row without genotypes had a value such as 7 in a case/control column. With `--loco`, that disease was then tested without its predictions, and nothing said so.

**Cause.** Once the genotyped rows are known, such a phenotype is made again from its column. The new one had no predictions.

**Fix.** It takes over those of the old one.

**Test.** `PredictionsTest.aRowWithoutGenotypesThatHidesTheCodingCostsNoPredictions`. **Cost.** None.
