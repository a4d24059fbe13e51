# Kept output used up a worker's file descriptors

Found by an independent model tester (`limits`).

**How it showed.** With a limit of 4,096 files, the third form of scan brought "Too many open files" to block writes.

**Cause.** Each log, mirror and run stayed open for as long as it existed.

**Fix.** A `DiskFile` is open only during a call.

**Test.** `DiskFileTest.itHoldsNoDescriptorBetweenCalls`. **Cost.** An `open` for each request.
