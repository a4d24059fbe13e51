# A reference block with a real ALT was read as one site

Found by the project's own review.

**How it showed.** `A C,<*>` with END far past POS was accepted, so its samples were missing in the rest of the block.

**Cause.** A block was known only by having no other ALT.

**Fix.** Alleles of bases end where REF does. So an END beyond that, with no symbolic allele but `<*>` or `<NON_REF>`, is a block, and is refused.

**Test.** `GenotypeRulesTest.refusesOnlyTrueReferenceBlocks`. **Cost.** None known.
