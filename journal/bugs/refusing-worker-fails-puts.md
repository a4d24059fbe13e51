# One worker with other settings made puts fail

**Found by** an independent tester (a model), who tried [the fix for metadata nodes](outdated-node-stops-cluster.md) on workers.

**How it showed.** One of four workers had `tls=off`. Four of 30 puts exited 5. With that worker dead, none did.

**Cause.** A writer took a refused handshake for a denial of the write.

**Fix.** Such a worker counts as unreachable, unless all refuse, or over 50. `status` still calls it ready, since it reports.

**Test.** `WriteTest.aWorkerWithOtherKeysIsPassedOver`.
