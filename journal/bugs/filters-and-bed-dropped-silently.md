# A filter did nothing or too much, and a `.bed` batch was skipped

Found by independent model testers of the release.

**How it showed.** `--pass-only` dropped `PASS;GENOTYPED`, the best variants of an imputed file. `--min-dp` without any DP reported that it left out 0 calls. A small `.bed` was counted as a skipped file.

**Cause.** FILTER was compared whole. Nothing checked that a filter had a field to judge. Only a large `.bed` looked random enough to be refused.

**Fix.** FILTER is read as a list. The gatherer refuses a filter whose field no call has. PLINK's files are known by their first bytes.

**Test.** `UnsoundCohortsTest`, `SkippedFilesTest`, and a case of each. **Cost.** None.
