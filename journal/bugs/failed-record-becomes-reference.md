# With `--pass-only`, a batch's carriers were tested as 0/0

Found by an independent model tester (`clients3`).

**How it showed.** A failed `A G` beside a passing `A .` gave a null variant P = 1e-10.

**Cause.** The failed record left nothing, so its batch seemed not to list the variant, and the record without ALT stood in.

**Fix.** A failed record is mapped to its alleles alone, which keep its batch out of that variant. With PR they do so both ways round.

**Test.** `VariantIdentityTest.aFailedRecordStillListsItsVariant`. **Cost.** A short pair for each ALT of a failed record, whose ALT and END must now be well formed.
