# An interrupted call hid that it may have taken effect

**Found by** independent model testers (`clients6`, `user6`).

**How it showed.** An interrupted close of over 256 KiB, `put`, `Upload.commit` or `makeFolder` threw `InterruptedIOException`, and the file was saved. A small file's close said `OUTCOME_UNKNOWN`.

**Cause.** `MetaClient.retry` knew that a reply was lost, but an interrupt in the pause before the next try left by another way.

**Fix.** The interrupt gets the same verdict as any other reason to give up. The thread's flag stays set.

**Test.** `MetaClientTest.anInterruptDoesNotHideThatACommandMayHaveBeenApplied`.

**Cost.** None.
