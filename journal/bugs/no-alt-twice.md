# A line without ALT, written twice, blanked every variant at its position

Found by an independent model tester (`answers`).

**How it showed.** All batches' calls were lost, with the note REPEATED.

**Cause.** Both records were added to each variant, where they looked like a repeat of it.

**Fix.** A file's records are united first. A sample is called if either calls it.

**Test.** `VariantIdentityTest.noAltTwiceInAFileCountsOnceWithTheCallsOfBoth`. **Cost.** None known.
