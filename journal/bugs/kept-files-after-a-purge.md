# Kept files seemed to outlast a purge

`ReuseTest` [once failed](../checks-side-by-side.md) on a crowded machine, with kept files still there three minutes after a purge. Its logs were lost. An independent tester (a model) later saw `Cannot save kept shuffle` with a `NoSuchFileException`, and suspected a save that races with the removal.

**The warning is harmless.** A folder that has been removed refuses new files with that exception, and a rename waits for the removal. It is no longer logged for a shuffle that is gone.

**The test had a race.** It noted which folders of kept files there were at its start, and waited until no other had files. But an earlier test's shuffle is saved and mirrored in the background, and its input stays. On `82908b40`, a new folder appeared after the scan's command had returned in 2 of 10 scans. In all 16 scans of that trial and one before, no kept file was left 9 s after the purge. This is the likely cause, but the lost run can't prove it. The test now finds its own shuffle's name, and waits until no worker has a file under that.

**One real hole came up in the reading.** If removing a folder failed, the worker forgot it until its next start. No sweep looked there, so a later purge missed its genotypes. The worker now tries again every two seconds.

**Test.** `BadDiskTest.aFolderThatCouldNotBeRemovedGoesOnceItCan`. **Cost.** None.

The other failure of that run, a follow-up that ran two maps, stays unexplained.
