# A load was acknowledged on a dead holder, and a job on one that was cut off

**Found by** the design review, and shown by an independent model tester (`verdicts`).

**How it showed.** A `put` of 50 files waited behind a large upload, and exited 0 ten seconds after the leader had called one of its holders silent. A job succeeded, and `fsck` at once found too few copies of its output.

**Cause.** Five callers each had to check a command's holders, and the lane for loads did so before it waited for room in the log. Commits counted copies that were cut off, and `fsck` did not.

**Fix.** `Proposer` checks every command as it hands it to the log, and the callers' checks are gone. Commits use [the one count](../one-count-of-copies.md): a job's output gets a stand-in, and a writer moves its bytes.
A cut-off worker starts no block while others can.

The rerun also showed that `locate` named no stand-in, so a file seemed to have fewer copies than it had. It names them now (`LocateTest`).

**Left.** A copy that is cut off or unsteady still counts when no dependable worker could take its place, since the other choice is to stop all writes. So does one whose worker [has lost no other keeper of the block](cut-stopped-all-writes.md). In format 6, which has no stand-ins, a job counts it too.

**Tests.** `ProposerTest.holdersAreCheckedAsTheEntryEntersTheLog`, and `GivingUpCopiesTest.anAwaitedBlockGetsACopyInPlaceOfOneThatIsCutOff`.

**Cost.** An open write sends again what it had on a worker that gets cut off.
