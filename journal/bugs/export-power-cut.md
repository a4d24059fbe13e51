# A power cut left an empty export

**Found by** an independent model tester (`power`: `export-after-power-cut`).

**How it showed.** The file had its final name and no bytes.

**Cause.** It was renamed without a sync.

**Fix.** The draft is synced before it is named, and the folder afterwards.

**Test.** The tester's script, which cuts a loop device's power. `LocalDraftTest.aDurableFileIsSyncedUnderItsDraftsNameAndThenItsFolder` checks the order of the syncs.

**Cost.** Two syncs.
