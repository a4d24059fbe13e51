# Closes at the same time were missing from the audit trail

**Found by** an independent tester (a model).

**How it showed.** One client saved 1,500 small files, each on its own thread. The trail named 2 of them, and had entries such as `bob write / 90 files` for the rest.

**Cause.** The client joined up to 128 unrelated closes in one command, and the trail takes a command of over 64 files for a folder that is saved in bulk.

**Fix.** They still share one sync, and then go as two commands side by side. That works in every format.

**Test.** `JointCloseTest`.

**Cost.** A second command for a full flight, and an entry in the trail for each file. A client of an earlier release keeps the bug.
