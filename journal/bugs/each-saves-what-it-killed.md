# `each` killed a compressor, and saved its cut file

**Found by** an independent tester (a model), with `each-saves-what-it-cut-short`.

**How it showed.** `exec >out/log 2>&1; tee >(xz >out/copy.xz)` saved 1.9 of 2.6 MB, and the job succeeded.

**Cause.** A run ended with its pipe, and whatever was left was killed unseen.

**Fix.** A run ends with its last process, also one that has left its session. One that outlives the program by `--task-timeout` fails the run. See [whole runs](../whole-runs.md).

**Test.** `LauncherTest.whatAProgramLeavesRunningIsWaitedFor` and `aLeftoverThatNeverEndsFailsTheRun`.

**Cost.** One listing of `/proc` for each run. A script that leaves a server running now fails.

A compressor that is killed from outside meanwhile was [a further bug](each-misses-orphans.md).
