# `--ref-first` split every variant, or did nothing

Found by an independent tester (a model): `ref-first-splits-every-variant` and `ref-first-does-nothing-for-a-bed`.

**How it showed.** With two BGENs of opposite order, each variant had two rows with opposite signs. With a `.bed`, the flag was ignored, and a recessive test was of the other homozygote.

**Cause.** Batches that disagreed on REF were only counted. Nothing held the flag against the formats.

**Fix.** Many swapped SNPs between batches that both claim REF are refused, by the strands' tallies, in any format. The flag is refused without a BGEN, and the summary says if other records stay provisional. Obeying it for a `.bed` was rejected, since that would turn the sound `.bed` of anyone who gives it for a BGEN.

**Tests.** `UnsoundCohortsTest.batchesThatEachClaimTheOthersAltAsRefAreRefused`, `BgenTest`.
