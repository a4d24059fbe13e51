# Ending an old mount command removed the new mount

**Found by** an independent tester (a model), with `old-mount-removes-new-one`.

**How it showed.** After `fusermount3 -uz` and a new mount on the folder, TERM for the old command removed the new mount.

**Cause.** libfuse unmounts by path. By reading, `DeadMountWatch` could do the same during an outage, since it took a failed `open` for death.

**Fix.** The command unmounts only if the folder still shows its own device. The watch asks for `statfs`, which a live mount answers without the cluster.

**Test.** `MountTest.anOldCommandsEndLeavesANewMountOnItsFolder`.

**Cost.** None.
