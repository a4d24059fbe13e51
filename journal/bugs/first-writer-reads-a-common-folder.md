# After an upgrade, the first writer of a common folder could read all of it

**Found by** a model that checked the release.

**How it showed.** Once an upgraded cluster was closed, whoever had first written to `/results` could read and share the others' results. An admin's restore of a part of it even made her its host.

**Cause.** [The first fix](first-writer-reads-the-others.md) took away only her right to remove them, so that personal folders from that time would work as before.

**Fix.** In such a folder she is a guest, who can also end its shares. If all in it is hers, her first share for writing makes her its host. A restore makes no new host.

**Test.** `UpgradedRightsTest.theFirstWriterOfACommonFolderNeitherReadsNorSharesTheOthersFiles` and `anOldFolderThatIsAllHersIsHersToShareAndToHost`.

**Cost and limits.** Nothing stored tells a common folder from a personal one to which others were invited. So the second needs an admin's `chown` before its owner reads their files again. Shares that she gave under format 5 stay whole.
