# An outage made an import leave old bytes in the cohort

**Found by** an independent tester, a model (`import-gives-up-comparing-in-an-outage`).

**How it showed.** The cluster restarted during `import --update`, and three workers came a minute late. The job succeeded with problems, and 2 of 24 files kept their old bytes.

**Cause.** A failure to read the *stored* copy counted as a fault of that one source file.

**Fix.** Only the cluster's answers about that file (gone, denied, no file) do. Any other failure ends the attempt, which is repeated like any task's that can't read. `put --resume` exits with that error.

**The same mistake, by reading.** If a folder's mount went away in the middle of a task, each file looked deleted. The listing, the copying and the second look of `--delete` now check that the source is still there before they believe that.

**Tests.** `ImporterTest.aStoredCopyThatCannotBeReadNowIsNoFaultOfItsSource` and `aSourceThatIsUnmountedMeanwhileFailsEachStep`. The script then held, once: 0 of 24 files were stale.

**Cost.** An import that must compare a file whose blocks are lost for good waits until the file is purged, as a scan of it would. Replacing an unreadable file at once was weighed: an outage after a `chmod -R` would then have rewritten the cohort.
A mount below the source's top still looks like deleted files when it is away.
