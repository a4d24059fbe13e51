# Insertions of different lengths became one row

Found by an independent model tester (`inputs`).

**How it showed.** Insertions of 310 and 6,020 bases were pooled.

**Cause.** A symbolic allele was known by its end, and an insertion's END is its POS.

**Fix.** An insertion's SVLEN is part of its identity.

**Test.** `VariantIdentityTest.insertionsDifferByTheirLengths`. **Cost.** A byte for each record with longer alleles.
