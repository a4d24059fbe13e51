# Listing a deep tree ended the metadata nodes

**Found by** an independent model tester (`guards/deep-tree-kills-nodes`).

**How it showed.** `ls -R` of a tree 40,000 folders deep ended each node that the client tried.

**Cause.** A walk held the whole path twice for each level, so its memory was depth times length.

**Fix.** A level holds its name and a link to its parent's. A planner's stretch is bounded by its paths' bytes too. A walk refuses a path over the
256 KiB that a command can name, and says what to do. `mv` still can't afford to look below what it moves.

**Test.** `DeepTreesTest`. **Cost.** None measured.
