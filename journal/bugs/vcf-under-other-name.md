# A VCF under another name was only counted as skipped

Found by the project's own review.

**How it showed.** A batch in `b.vcf.tar.gz`, `b.vcf.gz/part-aa` or a file without a suffix was left out of a scan that succeeded.

**Cause.** Skipped files were judged by name alone.

**Fix.** The map opens each skipped file that is no index, checksum or leftover, and refuses a VCF, a BCF, or an archive that names genotype files (`HiddenGenotypes`). It looks at the first MiB, and [through an archive](archive-hid-a-batch.md).

**Test.** `SkippedFilesTest`. **Cost.** A request to the scheduler and a read of up to 1 MiB for each such file, in every scan.
