# `export` passed a result that lacked a part

**Found by** an independent tester (a model), with `export-passes-result-with-missing-part`.

**How it showed.** It wrote 2,500 of 3,000 rows, and exited 0. So would `results` and `cat`.

**Cause.** Readers took whichever parts they listed.

**Fix.** `_summary.txt` ends with the count of parts. Readers require every number below it, in each table's folder. Without the count, as in older results, they still see a gap, or a folder with fewer parts than another.
Comparing rows with the summary was rejected, since a query for one region would have to read all.

**Limits.** An older result that lacks only its last parts passes. Without a scan's summary, `cat` only warns of a gap, because a Java job may leave out empty parts.

**Test.** `MissingPartTest`.

**Cost.** Each reader also reads the summary.

## The check's own faults

Independent testers (models) found these in the fix.

**It refused a whole result** (`results-refuses-whole-result`). Another job's output lay in the scan's folder, and its parts were counted with the scan's. Now only the scan's own tables go by its summary: the parts at the top if there are any, or else the folders of the phenotypes that it names. The test is `MissingPartTest.anotherJobsPartsAreNotCountedWithTheScans`.
Beside several phenotypes, `results` and `export` still took that output for one more table. They now pass over folders that the summary doesn't name, unless you name them. `partsWithoutRowsAndAnotherJobsOutputInsideAreNoLack` shows it.

**It passed a table that had lost all its parts** (`results-passes-missing-table`). `results` printed 600 of 900 rows, since only folders with a part were checked. Now each phenotype that the summary names, and the reader wants, must have parts. The test is `MissingPartTest.aTableThatHasLostAllItsPartsIsRefused`.

**A night passed an earlier one without parts**. With no part left, `results` exited 2, which the night takes for a result of another kind. The same rule makes it exit 3, and the same test shows that. A folder that has lost its summary too still gives 2.
