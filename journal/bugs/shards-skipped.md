# A chromosome in shards was skipped like an index

Found by an independent model tester (`inputs`).

**How it showed.** `chr2.vcf.bgz/part-00000.bgz` was counted as a skipped `.bgz`, and the scan succeeded without it.

**Cause.** `VcfFiles` looked only at a file's own suffix, in a short list.

**Fix.** Shards below a folder that is named like a genotype file are an error, as are VCF files in any other compression or with a suffix in capitals. Tasks see only paths below an input, so `ScanInputs` checks an input that is itself such a folder.

**Test.** `FileRulesTest.refusesGenotypesThatWouldBeSkipped`, `DailyUseTest.aScanRefusesAnInputThatIsAFolderOfShards`. **Cost.** Such files must be excluded or converted.
