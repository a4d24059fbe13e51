# A batch whose calls were all in LGT was taken as missing

Found by an independent model tester (`inputs`).

**How it showed.** OBS_CT was 30, while the summary said that 60 samples were used.

**Cause.** A record without GT is missing calls, and nothing looked at a whole file.

**Fix.** Such records are counted. Each split of a divided file tells the gatherer whether it had calls, and a file that had none is bad. Judging the first record alone would refuse sound files.

**Test.** `FileRulesTest.refusesAFileInWhichNoRecordHasCalls`. **Cost.** One notice for each divided file.
