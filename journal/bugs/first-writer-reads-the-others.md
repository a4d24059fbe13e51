# The writer who made a subfolder could read and purge others' files in it

**Found by** an independent tester (a model).

**How it showed.** Two sites could only write to a drop folder. The first one's `put` made the month's folder in passing. He then read the other's genomes, shared them with everyone and purged them. After an upgrade, the first writer of `/results` could likewise purge all of it.

**Cause.** `Rights.grown` gave every right below any folder to its owner.

**Fix.** Only a host has rights over others' entries: see [hosts and guests](../hosts-and-guests.md). A top folder from before there were rights has no host until an admin gives it to somebody.

**Test.** `PrivacyTest.theWriterWhoMadeAFolderHasNoRightToWhatOthersAddToIt`, `UpgradedRightsTest.anUpgradeLetsNobodyRemoveOthersFilesFromACommonFolder` and `theLeaderGuardsOthersFilesBeforeTheUpgradeIsFinished`.

**Cost and limits.** A guest can no longer move or remove her subfolder once somebody else has added to it.
