# A snapshot broke S3 listings and `roost inputs`

**Found by** a model that checked the release.

**How it showed.** A recursive S3 listing was denied if a snapshot below it was closed. `roost inputs` exited 3 on a snapshot of an output folder.

**Cause.** `KeyWalk` passed on every refusal. The record of inputs was sought under the snapshot's own folder.

**Fix.** The listing passes over a refused folder that its parent still shows, so a lost right still ends it. The record is sought under the source.

**Test.** `KeyWalkTest.aClosedSnapshotIsPassedOverButALostRightEndsTheListing`; `SnapshotsTest.aSnapshotOfAnOutputSaysWhatItsJobRead`.
