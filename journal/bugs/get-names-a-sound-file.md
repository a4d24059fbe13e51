# `get` blamed a sound file

**Found by** an independent tester (a model), while checking upgrades.

**How it showed.** A small file had no good copy, and `get` of its folder named the file beside it.

**Cause.** Neighbours in a block are read as one page, and the first of them met its failure.

**Fix.** After a failure, `get` reads the rest of that run one file at a time.

**Test.** `TreeTest.aFailedGetNamesTheDamagedFileAndNotItsNeighbour`.
