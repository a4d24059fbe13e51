# `import` stored a new mount as an empty folder

**Found by** an independent model tester (`clients1`: `import-misses-new-mount`).

**How it showed.** Where the machine's mounts are private, a batch that was mounted after the runner's start was missed, with exit 0.

**Cause.** A confined runner's mount namespace gets only mounts that propagate.

**Fix.** A new job gets a new runner if the private mounts have changed.

**Test.** `RunnerPoolTest.aNewJobGetsARunnerThatSeesNewMounts`.

**Cost.** One runner's start after such a change.
