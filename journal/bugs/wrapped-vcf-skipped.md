# A VCF in a wrapping that the scan couldn't open was skipped

**Found by** following a lead of an independent model tester. The lead itself, `.vcf.lz4`, was already refused by its name.

**How it showed.** `batch.vcf.lz`, `batch.vcf.gz.gpg`, `batch.lz4`, `batch.7z`, and a VCF under another name that was compressed twice or saved as UTF-16, were only counted as skipped. Their samples were lost.

**Cause.** The look into a skipped file undid one layer of the four kinds that are read, and took any other bytes for harmless.

**Fix.** `FileStart` undoes up to four layers, LZ4, Snappy, LZMA and zlib among them. What stays sealed is an error. More suffixes are known by name.

An independent model tester (`clients6`) found more: a tar of zips, a tar in the oldest form or with a label, and headerless records whose FORMAT doesn't start with GT. All are now errors, as is any archive that names another.

**Test.** `SkippedFilesTest`. **Cost.** Any 7z, RAR, lzip, lzop or `.Z` file in the tree needs `--exclude`, and so does an encrypted VCF beside its plain copy.
