# A move to the top gave a folder to a former guest

**Found by** an independent model tester, on a running cluster. A guest made `/ann/incoming/batch`, Ann added files to it and revoked the guest, and then moved it to `/batch`. The guest read and purged Ann's files, and Ann could neither read the folder nor move it back.

**Cause.** A move keeps owners, and in the root an entry's owner has all rights. Ann's own came only from the folder above.

**Fix.** Unless she may read and write `/`, an analyst moves or restores only her own entries to the top.

**Test.** `RightsTest.aMoveToTheTopGivesNobodyElseTheFolder`. **Cost.** A look-up for each move.
