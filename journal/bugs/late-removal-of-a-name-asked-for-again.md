# A late removal undid a write that changed no link

**Found by** an independent tester (a model), who held up the first of 57 pairs of requests in a proxy.

**How it showed.** A DELETE of `n/` was given up, a PUT of `n/` got 200, and the marker then vanished. So did a folder after a `mkdir`, and an empty file that a guest had written again.

**Cause.** [The check](../late-requests.md) took a link's birth for the time at which its name was last asked for. A name that exists already keeps its link.

**Fix.** Such a request notes a touch of the name itself. It holds back only what would remove or replace that name. A touch of the whole folder would have held back every write below it at each `mkdirs` of Hadoop.

**Tests.** `OvertakingTest.aLateRemovalSparesAFolderThatWasAskedForSinceThoughItWasThere`, and the next.

**Cost.** A look-up for each folder that is made, and a row if it was there.
