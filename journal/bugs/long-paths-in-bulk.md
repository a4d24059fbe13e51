# Many files under a long path couldn't be saved

**Found by** an independent model tester (`history`: `long-paths-in-bulk`).

**How it showed.** `put`, `put --resume` and `import` passed the limit of a message.

**Cause.** Batches were bounded only by count.

**Fix.** Runs, look-ups, slices and waves are also bounded by their paths' length. That keeps a commit below 500,000 names too, parents included.

**Test.** `FileCommandsTest.manyFilesFitUnderALongPath`.

**Cost.** None.
