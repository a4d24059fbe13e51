# `export` passed a result that lacked a part

**Found by** an independent tester (a model), with `export-passes-result-with-missing-part`.

**How it showed.** It wrote 2,500 of 3,000 rows, and exited 0. So would `results` and `cat`.

**Cause.** Readers took whichever parts they listed.

**Fix.** `_summary.txt` ends with the count of parts. Readers require every number below it, in each table's folder. Without the count, as in older results, they still see a gap, or a folder with fewer parts than another.
Comparing rows with the summary was rejected, since a query for one region would have to read all.

**Limits.** An older result that lacks only its last parts passes. Without a scan's summary, `cat` only warns of a gap, because a Java job may leave out empty parts.

**Test.** `MissingPartTest`.

**Cost.** Each reader also reads the summary.
