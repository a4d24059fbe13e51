# Reads of side files and through snapshots escaped the owner's trail

Found by an independent tester (a model).

**How it showed.** A job copied a file beside its input with `context.sideFile`, and no entry named that file. Reads through another's snapshot never showed under the source's path.

**Cause.** The scheduler hands out side files, and knows nothing of the trail. An entry had only the path that was asked for.

**Fix.** The metadata node records a side file that lies outside its job's paths, and the refusal of one to an analyst's code. An entry for a read, listing or job in a snapshot also names the place in the source, unless that has been removed: its path may then be another's.

**Test.** `AuditTest.aSideFileIsAuditedUnlessItsJobsEntryCoversIt` and `aReadThroughASnapshotShowsInTheTrailOfItsSource`; `AuditTrailTest.aJobOnASnapshotConcernsItsSource`.

**Cost.** A read in a snapshot climbs from two folders to the root. It was not timed.
