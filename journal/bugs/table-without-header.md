# A table's first sample became its header

Found by an independent model tester (`inputs`).

**How it showed.** With `--covar` and no names, that sample was counted as lacking a covariate.

**Cause.** Where no option names a column, any row passed for a header.

**Fix.** A first row without IID is refused if it holds values, or starts with an id of the other table or of a VCF. Refusing every number would refuse a biobank's field codes, so those pass under a heading such as `eid`.

**Test.** `ChoiceTest.refusesCovariatesWithoutAHeader` and `refusesPhenotypesWithoutAHeader`. **Cost.** Where only a VCF shows it, the error comes after the maps.
