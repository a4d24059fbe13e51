# A task whose temporary file fitted nowhere was tried for ever

**Found by** an independent model tester (`core3/temp-file-fills-disks`).

**How it showed.** A map wrote 500 MB on workers of 300 MB, and deleted the file in a `finally`. The job said for ever that the disks were full, and filled one with each try.

**Cause.** [An earlier fix](full-local-disk-misjudged.md) made any full disk a lack of space, which costs no try, and measured the work folder afterwards. So a tidy task held nothing, and was left to wait. So was one that filled `/tmp` or `/dev/shm`.

**Fix.** If a task that has used its work folder meets a full disk, all that is free there afterwards counts as its own. One that has not used it spends a try, unless the worker's disk is low.

**Tests.** `AttemptTest.theRoomThatATaskOutgrewCountsAsItsOwnThoughItHasTidiedUp` and `aFullDiskThatIsNotTheWorkersCostsATry`.

**Cost.** A task that used its work folder and also filled `/tmp` was taken to have filled the worker's disk. [That emptied the trash](full-tmp-empties-trash.md), so the disk is now measured.
