# `--fasta` refused usual references

Found by an independent tester (a model): `fasta-refuses-a-razip-reference` and `fasta-on-one-line-ends-the-heap`.

**How it showed.** A file in razip's form was called damaged. A chromosome on one line used up the heap. By the leads, GenBank's and T2T's accessions were unknown, and PLINK's `26` was checked against hg19's old `chrM`.

**Cause.** Bytes after a gzip member had to be another member. The reader held whole lines.

**Fix.** What follows a member that says `RAZF` is passed over if its last eight bytes point at its own start, as razip's source has it. Anything else there is still refused. A long line's bases are packed as they come. The accessions are known, and MT means the sequence of 16,569 bases. No real razip file was at hand.

**Tests.** `CompressionTest`, `FastaTest`.
