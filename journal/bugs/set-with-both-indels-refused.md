# A set that listed both of a repeat's indels was refused

**Found by** an independent tester (a model). Release `3ae707c4` has it too.

**How it showed.** PLINK's default BGEN had the deletion `chr1:1000:CA:C`. The annotations also listed the opposite insertion, under another category. The gene test failed with "gives one variant two categories", while a `.bed` of the same calls passed.

**Cause.** The BGEN writes that record as `C>CA`, so its place named it as the insertion, and its ID as the deletion.

**Fix.** In such a dispute, an ID that spells a deletion overrules the place. Only scans that were refused change.

**Test.** `NamesOfVariantsTest.aTurnedDeletionsIdSettlesWhichOfTwoListedIndelsItIs` was seen failing.

**Limit.** A turned insertion is still refused there: its ID may be a deletion's with sorted alleles, and trusting it would drop that deletion from its gene without a word.

**A related lead.** Sets that name a default BGEN's indels only by place get no row. In a real scan, all 8 such names of 12 were counted as matching no variant, and IDs gave the VCF's rows. That is [as documented](../../docs/scan.md#names-of-variants): the record could as well be the opposite indel, which nearly all have.
