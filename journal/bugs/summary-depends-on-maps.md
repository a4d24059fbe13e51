# The summary's skipped files depended on `--maps`

Found by two independent model testers (`nights`, `answers`).

**How it showed.** With over 100 suffixes, the counters differed between runs.

**Cause.** Each task named the first 100 suffixes that it met.

**Fix.** The suffixes that get a name are a fixed list.

**Test.** `FileRulesTest.theNamesOfSkippedFilesDoNotDependOnTheirOrder`. **Cost.** An unusual suffix counts under "other names".
