# Files without genotypes failed a scan

Found by an independent model tester (`scan4`). It came with the fix for [VCFs under other names](vcf-under-other-name.md).

**How it showed.** A list of sites in `chr1.info.gz`, a saved header, or an archive of logs "would be lost".

**Cause.** A VCF's first line was taken for genotypes, and an archive's contents were searched as well as its names.

**Fix.** A VCF that is seen to have no samples or no records is skipped, and only members' names count. Records without a header are now refused themselves, since their header no longer is.

**Test.** `SkippedFilesTest.filesWithoutGenotypesAreOnlyCounted`. **Cost.** A header of over 1 MiB still needs `--exclude`.
