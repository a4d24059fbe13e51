# A plotted scan's output depended on its submitter

**Found by** the project's own review.

**How it showed.** With `--max-p` and `--plot`, `_summary.points/` stayed in the output only if the submitting command died.

**Cause.** That command removed the folder after drawing.

**Fix.** Nothing removes it.

**Test.** `FileCommandsTest.aPlottedScanLeavesItsOutputAsTheJobWroteIt`.

**Cost.** The points take space until the user removes them.
