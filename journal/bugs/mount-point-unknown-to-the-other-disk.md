# A bare mount point passed beside a disk that had never seen it in use

Found by an independent model tester (`operator3`), by reading.

**How it showed.** Only in a test. A disk is added while another is lost; later only the older one is mounted.

**Cause.** The older disk has no record of the newer, and the metadata service used its own record only if no folder had joined the cluster.

**Fix.** A worker names its folders that have not joined, and the service checks each.

**Test.** `MountPointsTest.aBareMountPointIsRefusedBesideADiskThatHasJoined`. **Cost.** Such a worker doesn't start until the disk is mounted or left out.
