# Purged bytes stayed for as long as a repair took

**Found by** an independent model tester (`core9`).

**How it showed.** `rm --purge` exited 0. A worker that was refilling a lost disk, or joining a group for a drain, still had the bytes after 240 s. With terabytes to copy it would be hours.

**Cause.** A round of reconciling planned once, and then ran all its mends. Only a new epoch broke it off, and a purge raises only the revision.

**Fix.** Before each mend, and each 5 s in the queue for a slot, the round returns space by a new manifest if there is news or a sighting is due. The remaining mends are cut down to what is still live,
since bytes that were fetched into a punched hole would never be punched again. One block's mend still runs to its end.

**Not chosen.** Starting the round again at each revision. A busy group changes every second, so a mend that keeps failing at the front would starve the rest, and the copy would never be reported complete.

**Test.** `ReconcileTest.aLongRepairKeepsNoDeletedBytesAndFetchesNone`.

**Cost.** A group under repair asks for manifests as often as one at rest.
