# An S3 listing of a very deep path took minutes

**Found by** an independent tester (a model), with a path of 8,100 folders.

**Cause.** `KeyWalk` made a call for each level, and each call walked from the root.

**Fix.** At every 64th level, `DeepFolders` fetches all that lies below in one call, unless that is over 20,000 entries. Shallower listings are as before.

The quick listing then overflowed the stack, which only a real endpoint showed. `KeyWalk` now keeps its own.

**Tests.** `KeyWalkTest.aDeepPathTakesFewCalls` and `theDeepestPathNeedsNoDeepStack`.
