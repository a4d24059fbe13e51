# A hard link to an excluded link was imported

**Found by** an independent model tester (`clients9`), by reading.

**How it showed.** `cp -al` of a folder of links into a store, as git-annex has, makes hard links to the links. With the first folder excluded, the copy came in, with exit 0.

**Cause.** `Exclusions` noted the inodes of excluded files, but not of excluded links.

**Fix.** It notes both, and a path that leads through a link with such an inode is reported and left out. The first try looked only at the path itself, as `core11` noticed.

**Test.** `ImporterTest.norByAHardLinkToAnExcludedLink`.

**Cost.** One more look at each path of an import that has exclusions.
