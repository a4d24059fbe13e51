# `each` called a disk full because of what passed through a pipe

**Found by** an independent tester (a model), with `each-sees-full-disk-in-a-pipe`.

**How it showed.** With 750 MB free and stalls of 0.15 s, a run that piped 1.5 GB and saved one line failed four times with "disk ran full".

**Cause.** After a late look, a run counts as hit if it wrote and removed as much as was free. That count took calls to write, pipes included, because some file systems count no pages.

**Fix.** A task tries whether its disk counts pages, and if so goes by those alone.

**Test.** `LauncherTest.whatPassesThroughAPipeFillsNoDisk`.

**Cost and limits.** One file of 16 KiB for each task. On a file system that counts no pages, such as tmpfs, pipes still count: nothing else shows there that a run has filled the disk.
