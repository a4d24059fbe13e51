# Records without ALT were joined to indels the wrong way round

Found by an independent model tester (`inputs2`).

**How it showed.** A PLINK batch with `A .` became homozygous for another batch's `AT>A`. A batch with `AT .` counted as having no AT at a provisional `A>AT`. No release had either fault.

**Cause.** The fixes for records without ALT took a deletion's anchor base for its ALT, and trusted a provisional REF. A test even demanded the first.

**Fix.** A record is not turned round to a variant whose REF starts with its own. `AT .` without `PR` vouches for `AT>A`. A longer REF that fits both alleles of a provisional indel stays apart.

**Test.** Three in `VariantIdentityTest`, from `aProvisionalBaseWithNoAltIsNoDeletion` on. **Cost.** A PLINK batch that really is all homozygous for a deletion counts as missing there.
