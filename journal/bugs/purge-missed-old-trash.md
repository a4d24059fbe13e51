# After the upgrade, a purge of a moved folder left the old release's removals

Found by an independent model tester (`operator3`: `purge-misses-old-trash`).

**How it showed.** Under `939f4c9` a file was removed and its folder moved. After the upgrade `rm -r --purge` of the folder exited 0, and `restore` brought the file back.

**Cause.** Format 3 keeps only a removal's path, not its folder.

**Fix.** The path still tells the folder if every name on it is older than the removal. Otherwise nothing stored does. Then a purge that meets an old folder with a newer name does the rest, names the removal and exits 1. The last folder id of the earlier release is noted for this.

**Rejected.** Purging all such removals would destroy other folders' files. The first fix failed every recursive purge while such a removal was there, which `StoredClusterTest` caught.

**Test.** `PurgeTest.anEarlierReleasesRemovalIsReportedOnceItsFolderCannotBeTold`.

**Cost.** For up to a day after the upgrade, a purge of another moved folder, or of a very large tree, can exit 1 too.
