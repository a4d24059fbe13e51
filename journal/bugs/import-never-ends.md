# An import ran for ever on a name that was listed twice

**Found by** an independent model tester (`clients`: `import-never-ends`).

**How it showed.** Nothing was stored, and the task was retried without limit.

**Cause.** Both copies were in one commit, which was refused whole while the look-up found the name free.

**Fix.** A wave of the listing holds each name once. A commit that clashes with itself is split in halves, and a single name that keeps clashing is reported. A set of all of a folder's names would not be bounded.

**Test.** `ImporterTest.aNameThatWasListedTwiceIsStoredOnce`.

**Cost.** None.
