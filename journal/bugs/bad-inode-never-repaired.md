# A copy that couldn't be opened was never replaced

Found by an independent model tester (`history`).

**How it showed.** One block file's inode was damaged. The worker stayed `catching up`, and the whole group at two copies.

**Cause.** The one file failed every listing of its group, and a live holder was replaced only if it was full. By reading, a listing that began to fail later left the copy counted as whole.

**Fix.** Such a file counts as a damaged block, and a folder that can't be listed withdraws the copy. Workers report their failed tries, and a holder that [gets nowhere](repair-without-progress.md) is replaced.
One file that can't be deleted no longer keeps the rest of its group.

**Rejected.** Deleting the file and starting anew. An open also fails for lack of descriptors, and would then destroy a good copy.

**Tests.** `ReconcileTest`'s three tests of what cannot be listed, opened and deleted; `UnreadableCopiesTest.aHolderThatCannotMendItselfIsReplacedAfterTheDelay`.

**Cost.** None.
