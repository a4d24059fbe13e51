# PLINK crashed on the VCF of `roost genotypes`

Found by an independent tester (a model): `plink2-crashes-on-the-written-vcf`.

**How it showed.** `plink2 --vcf … --make-pgen` aborted or segfaulted.

**Cause.** PLINK 2.00a3.5 does so if `PR` and another key are declared, unless every record has `PR`. The header always declared `END` too.

**Fix.** `END` is declared only if a record has it. Its line then starts with `Number`, which PLINK passes over and bcftools reads. Leaving it undeclared failed, since bcftools then can't write BCF.

**Cost.** A tool that demands `ID` first may refuse a file with symbolic alleles.

**Tests.** `GenotypesTest.plinkConvertsTheVcfWhicheverRecordsHaveAnEndOrAProvisionalRef`.
