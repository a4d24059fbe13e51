# A slow reboot undid a drain

**Found by** a model that tested or reviewed the release.

**How it showed.** A drained worker came back in service, and files were lost with it.

**Cause.** Forgetting a worker deleted its drain.

**Fix.** Format 6 keeps the record. Format 5 only hides the worker.

**Test.** `DrainTest.aDrainOutlastsASlowReboot`. The tester's script holds. No cost was timed.
