# PLINK's non-carriers of an indel became 1/1

Found by an independent model tester (`scan4`).

**How it showed.** A1_FREQ 0.50 for 0.05, and P = 6e-17 for 0.97, where `--pass-only` left out `A>AT` beside `AT>A`. Likewise for PLINK's `AT .` beside another batch's `A>AT`.

**Cause.** A failed record no longer showed that PLINK's REF may be right. And `AT .` was taken for the insertion's ALT by choice, though a deletion without carriers looks the same.

**Fix.** A failed record, or one without ALT, keeps a provisional indel as it is, and turns none round. A record without ALT is never an indel's ALT.

**Test.** `VariantIdentityTest.aFailedRecordStillKeepsItsRefFromBeingTurned`, `aProvisionalRefWithNoAltIsNoInsertion` and `anIndelStaysIfARecordWithNoAltHasItsRef`. **Cost.** A PLINK batch in which everyone does have the insertion gets a row of its own.
