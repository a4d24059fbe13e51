# A guest's purge took another's file out of the host's snapshots

**Found by** an independent tester (a model), in the unreleased rules for hosts and guests.

**How it showed.** The file had been moved out of the guest's subfolder since the snapshot.

**Cause.** Only the folder's present owners were checked.

**Fix.** A guest's purge also looks at what snapshots keep below it (`FrozenLinks.keepsOnly`).

**Test.** `PrivacyTest.aGuestsPurgeTakesNoOthersFileOutOfASnapshot`.

**Cost and limits.** If over 100,000 entries there have changed since a snapshot, the host must purge it.
