# A guest got others' files from a folder's past

**Found by** an independent tester (a model), in the unreleased rules for hosts and guests.

**How it showed.** Once others' files had left his subfolder, he moved it to the top, and then read and purged them in the host's snapshot. His own snapshot from the release opened again too. The owner of an old top folder became its host, and restored another's file.

**Cause.** Each check looked only at who owns the folder's present entries.

**Fix.** They also look at what snapshots keep of the folder, and the last one at its trash. A guest can't take such a folder to another host.

**Test.** `PrivacyTest.aGuestsPurgeTakesNoOthersFileOutOfASnapshot`; `UpgradedRightsTest.aGuestsOldSnapshotStaysClosedWhenOthersFilesLeaveItsSource` and `anOldFolderIsNotAllHersWhileItsPastHasOthersFiles`.

**Cost and limits.** Each check walks up to 100,000 changed links or 20,000 removals, and refuses beyond that. For a guest's snapshot from format 5, each read does so.
