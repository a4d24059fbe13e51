# Empty splits of a gzip file started mappers

**Found by** an independent model tester (`clients1`: `gzip-fed-twice`).

**How it showed.** `--per-file` gave three rows for one file, and `grep` failed a job whose lines all matched.

**Cause.** The process was started before the split was read.

**Fix.** Only a file's first split, or one with a line, starts it.

**Test.** `StreamJobTest.aLaterSplitOfAGzipFileStartsNoProcess`.

**Cost.** None.
