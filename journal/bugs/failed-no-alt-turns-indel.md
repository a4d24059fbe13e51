# A failed record without ALT let a PLINK record be turned round

Found by an independent model tester (`clients6`).

**How it showed.** With `--pass-only`, a failed `A .` no longer kept PLINK's A>AT from joining AT>A, which then had P = 4e-14 for 0.6.

**Cause.** Of failed records, maps passed on only those with an ALT.

**Fix.** They pass on all, and one without ALT or `PR` keeps the provisional records with its REF as they are. It lists no variant. Kept output from before is not used.

**Test.** `VariantIdentityTest.aFailedRecordStillKeepsItsRefFromBeingTurned`. **Cost.** Some bytes of shuffle for each such record.
