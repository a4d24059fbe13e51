# A gene test took an ALT that no set listed

**Found by** an independent tester (a model).

**How it showed.** A set listed `1:100:A:C`, and the record had ALT `C,G` and an ID that held that name. The G allele joined the mask, and a null gene got P = 1e-17. `--extract` took both ALTs, and `--condition` refused the name.

**Cause.** Every ALT got every name in its record's ID.

**Fix.** An ID that spells alleles, with any of the usual separators, names only those. Any other ID of several variants is refused in sets and annotations, with the exact names. See [the design](../one-identity-for-a-variant.md).

**Test.** `NamesOfVariantsTest.anIdThatSpellsAllelesNamesThatAltAlone` and `anyOtherIdOfSeveralAltsIsAmbiguous`.

**Cost.** A set that names a record with several ALTs by its rsID must be rewritten. Names are shuffled as text, and no longer as hashes.
