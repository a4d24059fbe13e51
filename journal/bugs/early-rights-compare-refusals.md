# Before `upgrade finish`, a guest could still purge and share others' files

**Found by** an independent tester (a model), in the unreleased rules for hosts and guests.

**How it showed.** A guest's purge took others' files if the trash also held something from that path. A guest's share opened others' files for good. A share for writing did not make an old folder's owner its host.

**Cause.** `EarlyRights` compared only refusals, and took a purge that is refused in part for one that is refused.

**Fix.** It tells those two apart. A share whose effect only format 6 can store is refused until then.

**Test.** `UpgradedRightsTest.aPurgeThatTheOldRulesRefuseOnlyInPartIsRefusedWhole` and `aShareThatOnlyTheNewFormatCanStoreWaitsForIt`.

**Cost and limits.** Until the finish, a folder that a guest moves in still keeps its shares, as the changelog says.
