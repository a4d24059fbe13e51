# `put` saved a file that was rewritten meanwhile

**Found by** an independent model tester (`clients`: `torn-in-tree`).

**How it showed.** A file in a tree was saved with old and new bytes, exit 0.

**Cause.** Only files that were read in pieces were checked.

**Fix.** Every regular file's size and time are compared with the listing's after its last byte is read.

**Test.** `TreeTest.noFileThatChangesMeanwhileIsSavedAloneOrInATree`.

**Cost.** An open and a stat for each file. A growing log must be piped in.
