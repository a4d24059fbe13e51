# `each --stdout` saved a cut file

**Found by** an independent tester (a model), from the manual's rule for when a run has ended.

**How it showed.** A script with `exec 2>err.log; exec > >(sort -r)` had its `sort` killed. The job succeeded, with none of 300,000 lines.

**Cause.** A run's end was the end of the pipe that takes its log. With `--stdout`, only stderr was that pipe, and nothing watched the file.

**Fix.** The file's descriptor carries a shared `flock`, which lasts until the last process closes it, and the launcher waits for that. A second pipe would have done too, but programs that seek in their stdout then write other bytes than on a local disk.

It is a pipe now, [after a full disk cut the file](each-stdout-on-a-full-disk.md).

**Test.** `EachTest.aChildThatHoldsOnlyStdoutIsWaitedFor`.

**Cost.** Two short processes for each run with `--stdout`.
