# A map that fitted on half of the workers never tried them

**Found by** an independent model tester (`jobs4/job-fails-beside-roomy-workers`).

**How it showed.** A map spilled 200 MB. Its input's holders had 150 MB free, and three other workers 1 GB. The trash was purged, and the job failed for lack of space.

**Cause.** A map that has failed on all its holders starts again with them, whatever the failure. And two refusals made a job stuck, which suits a file's blocks but not a work folder.

**Fix.** Before a task's refusals make its job stuck, it is sent to workers that have refused the job nothing, and have a quarter more room than any that it outgrew.

**Not done.** Trying every worker: a job that fits nowhere would fill each disk in turn. So a worker with less than a quarter more room is not tried.

**Test.** `RoomierWorkerTest.aMapThatOutgrowsItsHoldersGoesToAWorkerWithMoreRoom`.

**Cost.** Such a map reads its input remotely.
