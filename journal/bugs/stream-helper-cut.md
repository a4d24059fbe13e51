# A helper's output was cut while storage stalled

**Found by** an independent model tester (`clients1`: `helper-killed-while-storage-stalls`).

**How it showed.** `tee >(tac)` succeeded with a sixth of its lines when two workers were paused.

**Cause.** Its one second of grace was wall time, and the kill left the status at 0.

**Fix.** Time doesn't count while output waits for Roost. A process with the command's stdout is waited for while it works or is fed by a pipe, and after 30 s the attempt fails. Failing on any leftover holder of stdout was rejected: the manual lets a command leave an idle daemon behind. So one that was started with `&` and sleeps for a whole second is still killed.

**Test.** `StreamJobTest.aHelperIsHeardOutWhileStorageStalls` and `aSlowHelperIsHeardOut`.

**Cost.** A look through `/proc` after each command. A daemon that keeps polling must have its stdout redirected.
