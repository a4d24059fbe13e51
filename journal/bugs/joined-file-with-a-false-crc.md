# A joined file could get a false CRC32C

**What went wrong.** A client that joins the pieces of a large file took a piece without a CRC32C for one whose CRC is 0. The file then had a checksum that its bytes don't give.
It was found by reading. Today's only caller writes every piece itself, with a checksum, so no stored file is affected.

**Fix.** The client and the metadata nodes share one rule, `Checksums.extendCrc`: a file has a CRC32C only if all its pieces do.

**Test.** `DraftTest.itHasNoneIfAPieceHasNone`, which failed for each of three places.

The same reading found that a metadata node told workers of a withdrawal before its entry was stored. No command was found that could be refused after that point.
It now waits like all other memory, which `WithdrawalsTest` checks.
