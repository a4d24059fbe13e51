# `verify` accepted any P where its own was too small for a double

**Found by** an independent model tester (`answers`), by reading.

**Cause.** The reference P underflowed to 0, and the tolerance on its logarithm became infinite.

**Fix.** Tiny tails are worked out in logarithms, for both kinds of phenotype.

**Test.** `ScanCheckerTest.aPThatIsTooSmallForADoubleIsStillChecked`.

**Cost.** None.
