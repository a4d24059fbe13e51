# A folder that a guest moved in kept its writers

**Found by** an independent tester (a model).

**How it showed.** A writer moved a folder that his site could write to into a cohort. After his right had ended he still read and purged it, and a stranger added files to the scan's input.

**Cause.** A guest's limits were checked only when she gave a share.

**Fix.** `Admission` settles the shares of each folder that a guest moves or restores to another host.

**Test.** `PrivacyTest.aGuestBringsInNoShareThatSheCouldNotGiveThere`.

**Cost and limits.** Until `roost upgrade finish`, a moved folder still keeps its shares. They can't be told from the host's own later, so the host must look at them.
