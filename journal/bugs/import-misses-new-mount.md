# `import` stored a new mount as an empty folder

**Found by** an independent model tester (`clients1`: `import-misses-new-mount`).

**How it showed.** Where the machine's mounts are private, a batch that was mounted after the runner's start was missed, with exit 0.

**Cause.** A confined runner's mount namespace gets only mounts that propagate.

**Fix.** A new job gets a new runner if the mounts have changed. The kernel's `poll` on the table says whether they have.

**A first fix fell short.** It compared the text of the lines without `shared:`. Another model tester (`clients9`) showed two gaps: whether a mount propagates depends on its parent, not on itself,
and a rotated snapshot that is bound again can have the very same line. The second fix still excused a change if all mounts were shared, but a runner that began before they were gets none (`core11`). Now every change counts.

**Tests.** `RunnerPoolTest.aNewJobGetsARunnerThatSeesNewMounts`, `MountTableTest`.

**Cost.** One runner's start after such a change.
