# With the shipped services, a job could read the metadata

**Found by** a model that checked the release.

**How it showed.** By reading the units: both have one account, one state folder and one log folder.

**Cause.** Confinement hid only the worker's own folders and the secret.

**Fix.** The worker also hides the folders that systemd names, and the metadata node's folders in `node.conf` (`NeighbourFolders`). Separate accounts were rejected, since every installed cluster would need a manual step.

**Test.** `SecurityTest.aJobReachesNoFolderOfAMetadataNode`, which sets systemd's variable itself. It was not tried under systemd.

**Cost and limits.** `import` can't read from those folders. A metadata node that is started by hand with another `--dir` is unknown to the worker.
