# A folder from `chown` kept its host in a drop folder

**Found by** an independent tester (a model), in the unreleased rules for hosts and guests.

**How it showed.** An analyst moved his folder from one of the admin's top folders into another, and then read and purged what a third added.

**Cause.** `Admission` did nothing if the hosts above were the same.

**Fix.** It then still settles the folders that the mover hosts, unless she only renames them.

**Test.** `PrivacyTest.aFolderThatSheWasGivenIsAGuestsWhereSheMovesIt`.

**Cost and limits.** At first, a later share of that very folder with her by name made her its host again, since it looked like the share that `chown` gives. The folder's shares now note the difference. So once her right has been revoked, only another `chown` makes her its host.
