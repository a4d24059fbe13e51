# Up to three extra lines in a .fam passed

Found by the project's own review.

**How it showed.** Everybody after an extra line got a neighbour's genotypes.

**Cause.** A `.bed` has no count of samples, and each record is padded to four.

**Fix.** Padding reads as two copies of A1. `BedPadding` looks at up to 1,000 records across the file, and stops at the first in which the last sample has another call. It refuses the file if there is none, the frequencies give that a chance under 1 in 10,000, and no earlier sample has such calls too. The last condition spares a short region in which all variants are linked.

**What no reader can tell.** The earlier expected-failure test had one variant, whose byte was `00 10 11 10`. A sound set of four people has the same byte if the last is homozygous. So that test demanded the refusal of a sound file, and was replaced by ones with 30 variants and one to three extra lines. A `.fam` in another order can't be told either.

**Test.** `SampleFilesTest`. **Cost.** Mostly one more record read for each `.bed`.
