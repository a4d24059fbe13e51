# A long heading failed a scan in its reducers

**Found by** an independent model tester (`answers`).

**How it showed.** With `--all-phenotypes`, a heading of over 255 bytes gave a stack trace after four tries.

**Cause.** The table's test of a folder's name lacked two rules of a job's output: the length, and the names of parts. The folder of a lone phenotype's points had no test.

**Fix.** Such a column is skipped, or refused at once if it is named with others. A lone one's points go in a folder `phenotype`.

**Tests.** `PhenotypeTest.skipsAColumnWhoseNameIsTooLongForAFolderOrThatOfAPart`, `RowChoiceTest.aLonePhenotypeWhoseNameIsTooLongForAFolderHasPoints`.

**Cost.** None.
