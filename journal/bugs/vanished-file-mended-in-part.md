# A file that vanished before its repair came back in part, and counted as whole

**Found by** an independent model tester (`core9`), by reading. A test showed it.

**Cause.** A plan names only a block's doubtful ranges, and its mend may run hours later. If the file had gone or shrunk by then, the mend made a sparse one of just those ranges and marked it finished.
Its length looked right, so the copy counted until a read or the scrubber met the zeros.

**Fix.** A mend knows where the ranges end that its plan took to be good. If the file is shorter when it is opened, the mend fails and leaves its marker, so the next plan covers every range.

**Test.** `ReconcileTest.aFileThatVanishesAsOneRangeIsMendedIsFetchedWhole`. **Cost.** None.
