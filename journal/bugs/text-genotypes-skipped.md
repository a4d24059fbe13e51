# A batch in a text format was skipped like an index

Found by an independent tester (a model).

**How it showed.** With one batch as `.ped` and `.map`, the scan exited 0 with half of the samples.

**Cause.** `HiddenGenotypes` knew no text but VCF.

**Fix.** `TextGenotypes` knows PLINK's and Oxford's text formats and some others, by a header, by the shape of the first line, or by a suffix that nothing else has. The suffix `.ped` alone is not enough, since pedigrees without calls have it too. A bare matrix of numbers under a name such as `.txt` looks like any table, and is still only counted as skipped.

**Test.** `SkippedFilesTest`. **Cost.** A `.ped` that was left beside its converted copy needs `--exclude`.
