# `each --stdout` saved cut files beside a full disk

**Found by** an independent tester (a model), who crossed `each` with full disks.

**How it showed.** With one of four workers full, a script that printed 6.9 MB and ended with `echo done >&2` saved 0.5 to 2.6 MB for 4 of 12 files. The job succeeded.

**Cause.** The program's stdout was the file itself, so only the program heard of the failed write. Most never check. I had [chosen the file over a pipe](each-cuts-stdout.md) for the few programs that seek in stdout. Those fail aloud on a pipe, so that was the wrong trade.

**Fix.** Stdout is a pipe, and the attempt fails if saving it does. For the files in `out/`, an attempt also fails if its disk is full as a run ends, whatever the status.

**Test.** `LauncherTest.stdoutThatCannotBeSavedFailsTheRunThoughItsProgramIgnoresThat`.

**What stays.** A program that ignores a failed write of its own to `out/`, on a disk that has room again when it ends. Nothing outside the program sees that write. The manual states it.
