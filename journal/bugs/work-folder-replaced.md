# A task that replaced its work folder was retried for ever

Found by an independent model tester (`clients13`), as a lead.

**How it showed.** A task put a file in the place of its `workFolder()`, and asked for that again. The job never ended.

**Cause.** The failure to make the folder counted as the cluster's.

**Fix.** The folder is made only if nothing is there, so the task meets its own file and uses up a try.

**Test.** `AttemptTest.aWorkFolderThatTheTaskReplacedIsNoFaultOfTheCluster`. **Cost.** None.
