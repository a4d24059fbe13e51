# An import ran on after its owner had lost the right to write

**Found by** an independent model tester, on a running cluster. It saved nothing more, but copied its large file four times before it failed. One into a read-only folder was accepted too.

**Cause.** Jobs were checked by their output, and an import's target is one of its arguments.

**Fix.** The target is checked with the output: at submission, and whenever a right is taken away.

**Test.** `RightsTest.anImportNeedsTheRightToWriteForAsLongAsItRuns`. **Cost.** None.
